#include "cli/tokens.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/cluster_edit.hpp"
#include "cli/output.hpp"
#include "detector/http/certificates.hpp"

namespace tallycast::cli {
namespace {

using detector::Settings;
using detector::TokenSpec;

/// `text` without the header and the keys of one [[token]].
std::string without_table(const std::string& text, std::ptrdiff_t place) {
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  bool is_inside = false;
  std::erase_if(lines, [&](const std::string& line) {
    const std::string bare = absl::StrReplaceAll(line, {{" ", ""}, {"\t", ""}});
    if (bare.starts_with('[')) {
      is_inside = bare.starts_with("[[token]]") && place-- == 0;
    }
    return is_inside && !bare.starts_with('#');
  });
  return absl::StrJoin(lines, "\n");
}

std::string_view next_command(const Settings& settings) { return settings.detects() ? "apply" : "reload"; }

}  // namespace

int add_token(const std::filesystem::path& file, const detector::Caller& caller) {
  const ClusterEdit edit(file);
  const std::string token = to_hex(make_cluster_key());
  const TokenSpec spec = TokenSpec::of(caller, token);
  edit.commit(edit.text() + spec.text(), [&](const Settings& next) {
    const bool is_listed = std::ranges::count(next.tokens, spec) == 1;
    // Before the file changes, since it cannot be shown later.
    tell("{}", is_listed ? token + "\n" : "");
    return is_output_whole() ? is_listed : throw Error("no token was added, because it could not be printed");
  });
  warn("Only its hash is kept, so it cannot be shown again. It works once you run `tallycast {}`.\n",
       next_command(edit.settings()));
  return 0;
}

int remove_token(const std::filesystem::path& file, const std::string& name) {
  const ClusterEdit edit(file);
  std::vector<TokenSpec> left = edit.settings().tokens;
  const auto found = std::ranges::find(left, name, [](const TokenSpec& it) { return it.caller.name; });
  if (found == left.end()) {
    throw Error(fmt::format("{} has no [[token]] named {:?}", file.string(), name));
  }
  const std::string rest = without_table(edit.text(), found - left.begin());
  const std::string text =
      fmt::format("{}{}{}\n", rest, rest.ends_with('\n') ? "" : "\n", detector::removal_note(*found));
  left.erase(found);
  edit.commit(text, [&](const Settings& next) { return next.tokens == left; });
  tell("The token {} stops working once you run `tallycast {}`.\n", name, next_command(edit.settings()));
  return 0;
}

int print_authority(const std::filesystem::path& file) {
  tell("{}", detector::authorities_of(load_cluster(file)));
  return 0;
}

}  // namespace tallycast::cli
