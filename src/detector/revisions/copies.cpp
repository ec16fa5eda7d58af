#include "detector/revisions/copies.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "detector/config/cell_log.hpp"
#include "detector/config/json.hpp"
#include "migrations/config/old_revisions.hpp"
#include "protocol/wire/sha256.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

namespace fs = std::filesystem;

constexpr int kNoteFormat = 2;

/// In the file it follows its own SHA-256, and the known grants follow it as text.
struct Copy {
  Bytes cluster_name;
  Bytes revision;
  static void fields(auto& io, auto& m) { io(m.cluster_name, m.revision); }
};

/// A resharding gives a cluster another name and keeps its identity, and it may be undone.
Revision share_of(const Cluster& cluster, std::string_view cluster_name, Revision revision) {
  const bool is_own = cluster_name == cluster.name ||
                      (!cluster.identity.empty() && top_value(revision.cluster(), "identity") == cluster.identity);
  return is_own ? std::move(revision) : Revision::revoking(revision.revoked());
}

KeptRevision read_copy(const fs::path& file, const Cluster& cluster) {
  // It is no text, and may begin like a byte-order mark.
  std::ostringstream all;
  all << std::ifstream(file, std::ios::binary).rdbuf();
  const std::string text = std::move(all).str();
  Reader read(bytes_of(text));
  Digest digest{};
  read(digest);
  if (digest != sha256(read.rest())) {
    throw Error(fmt::format("{} is damaged, or cannot be read", file.string()));
  }
  Copy copy;
  read(copy);
  return {share_of(cluster, text_of(copy.cluster_name), Revision::decode(text_of(copy.revision))),
          absl::StrSplit(text_of(read.rest()), '\n', absl::SkipEmpty())};
}

fs::path note_beside(const Settings& files) { return files.file.string() + ".applied"; }

}  // namespace

KeptRevision kept_in(const fs::path& folder, const Cluster& cluster) {
  if (folder.empty()) {
    return {};
  }
  std::error_code absent;
  KeptRevision kept =
      exists(folder / kAppliedName, absent) ? read_copy(folder / kAppliedName, cluster) : KeptRevision();
  OldTokens old = OldTokens::read(folder);
  kept.known.merge(old.known);
  kept.revision = kept.revision.merged(Revision::revoking(std::move(old.revoked)));
  return kept;
}

std::string stored_form(const KeptRevision& kept, std::string_view cluster_name) {
  const Buffer copy = serialize(Copy{bytes_of(cluster_name), bytes_of(kept.revision.bytes())});
  const std::string text = fmt::format("{}{}", text_of(copy), fmt::join(kept.known, "\n"));
  return text_of(sha256(bytes_of(text))) + text;
}

FolderNote FolderNote::read(const Settings& files) try {
  FolderNote note;
  std::ifstream in(note_beside(files));
  std::string line;
  std::string id;
  std::getline(in, line);
  std::istringstream(line) >> id >> note.digest;
  note.id = RevisionId::parse(id);
  if (std::string bytes; std::getline(in, line)) {
    const Json rest = Json::parse(line);
    if (rest.at("format") != kNoteFormat || !absl::Base64Unescape(rest.at("revision").get<std::string>(), &bytes)) {
      return {};
    }
    note = {share_of(files.cluster, rest.at("name").get<std::string>(), Revision::decode(bytes)), rest.at("owed")};
  }
  return note;
} catch (const Json::exception&) {
  return {};
} catch (const Error&) {
  return {};
}

void FolderNote::write(const Settings& files) const {
  const Json rest{{"format", kNoteFormat},
                  {"name", files.cluster.name},
                  {"owed", owed},
                  {"revision", absl::Base64Escape(revision.bytes())}};
  replace_file(note_beside(files),
               fmt::format("{} {}\n{}\n", revision.id().to_string(), revision.digest(), to_text(rest)));
}

Grants removals_in(const Settings& files) { return grants_beyond(noted_removals(files.host.cluster), files.tokens); }

Revision revision_beside(const Settings& files) {
  const Revision noted = FolderNote::read(files).revision;
  const bool is_unedited = noted.digest() == digest_of_texts(files.host.cluster, files.host.rules.value_or(""));
  return (is_unedited ? noted : Revision::revoking(noted.revoked())).merged(Revision::revoking(removals_in(files)));
}

}  // namespace tallycast::detector
