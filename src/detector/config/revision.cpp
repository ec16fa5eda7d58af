#include "detector/config/revision.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <zlib.h>

#include <fstream>

#include "detector/config/cell_log.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"

namespace tallycast::service {
namespace {

/// Each file may have 16 MiB.
constexpr std::size_t kMostTextBytes = std::size_t{32} << 20U;

struct Stored {
  static constexpr std::uint8_t kFormat = 1;
  std::uint8_t format = kFormat;
  RevisionId id;
  std::uint32_t cluster_bytes = 0;
  std::uint32_t rules_bytes = 0;
  /// Both texts, as one zlib stream.
  Bytes packed;
  static void fields(auto& io, auto& m) {
    io(m.format, m.id.generation, m.id.number, m.cluster_bytes, m.rules_bytes, m.packed);
  }
};

std::filesystem::path note_beside(const std::filesystem::path& cluster_file) {
  return cluster_file.string() + ".applied";
}

}  // namespace

std::string RevisionId::to_string() const { return fmt::format("{}.{}", generation, number); }

RevisionId RevisionId::parse(std::string_view text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('.', 1));
  RevisionId id;
  const bool is_sound = absl::SimpleAtoi(parts.first, &id.generation) && absl::SimpleAtoi(parts.second, &id.number);
  return is_sound ? id : RevisionId{};
}

Revision::Revision(RevisionId id, std::string cluster, std::string rules)
    : id_(id), cluster_(std::move(cluster)), rules_(std::move(rules)) {
  const std::string both = cluster_ + rules_;
  Buffer packed(compressBound(both.size()));
  uLongf size = packed.size();
  if (compress(packed.data(), &size, bytes_of(both).data(), both.size()) != Z_OK) {
    throw Error("cannot compress the files");
  }
  bytes_ = text_of(serialize(Stored{.id = id,
                                    .cluster_bytes = static_cast<std::uint32_t>(cluster_.size()),
                                    .rules_bytes = static_cast<std::uint32_t>(rules_.size()),
                                    .packed = Bytes(packed).first(size)}));
  if (bytes_.size() > kMaxCellBytes) {
    throw Error(fmt::format("the cluster file and the rules take over {} MiB when compressed, which is the limit",
                            kMaxCellBytes >> 20U));
  }
}

Revision Revision::decode(std::string_view bytes) {
  Revision revision;
  if (bytes.empty()) {
    return revision;
  }
  const Stored stored = tallycast::parse<Stored>(bytes_of(bytes)).value_or(Stored{.format = 0});
  const std::size_t stated = std::size_t{stored.cluster_bytes} + stored.rules_bytes;
  Buffer both(std::min(stated, kMostTextBytes));
  uLongf size = both.size();
  if (stored.format != Stored::kFormat ||
      uncompress(both.data(), &size, stored.packed.data(), stored.packed.size()) != Z_OK || size != stated) {
    throw Error("the applied files are damaged, or have a format that this release cannot read");
  }
  revision.id_ = stored.id;
  revision.cluster_ = text_of(Bytes(both).first(stored.cluster_bytes));
  revision.rules_ = text_of(Bytes(both).subspan(stored.cluster_bytes));
  revision.bytes_ = bytes;
  return revision;
}

std::string Revision::digest() const {
  const std::string both = fmt::format("{} {}{}", cluster_.size(), cluster_, rules_);
  return ingest::sha256_hex({std::as_bytes(std::span(both))});
}

FolderNote FolderNote::read(const std::filesystem::path& cluster_file) {
  std::string applied;
  std::string base;
  std::ifstream(note_beside(cluster_file)) >> applied >> base;
  return {RevisionId::parse(applied), base};
}

void FolderNote::write(const std::filesystem::path& cluster_file) const {
  replace_file(note_beside(cluster_file), fmt::format("{} {}\n", applied.to_string(), base));
}

}  // namespace tallycast::service
