#include "cli/apply.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>

#include "cli/clashes.hpp"
#include "cli/difference.hpp"
#include "cli/followers.hpp"
#include "cli/text_output.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/http/http_server.hpp"
#include "detector/node/apply/apply_api.hpp"
#include "detector/node/prefix_api.hpp"
#include "detector/prefixes/prefix_file.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using service::Answer;
using service::Json;
using service::NodeName;
using service::Revision;
using service::Settings;
namespace calls = service::apply_calls;

/// A node with a full routing table and a busy host needs seconds to take new rules.
constexpr Duration kNodeLimit = 30s;
constexpr std::size_t kMostLines = 100;

/// Nodes, by what there is to say of them.
using Remarks = std::map<std::string, std::vector<NodeName>>;

std::string text_of(const Remarks& remarks, const Cluster& cluster) {
  std::string text;
  for (const auto& [remark, nodes] : remarks) {
    text += fmt::format("\n{}: {}", service::list(nodes, cluster), remark);
  }
  return text;
}

std::string call_body(const Revision& revision, std::string_view prefixes, std::string_view prefix_base = {}) {
  Buffer body;
  body.reserve(sizeof(service::ApplyCall) + revision.bytes().size() + prefixes.size() + prefix_base.size());
  Writer{body}(service::ApplyCall{service::bytes_of(revision.bytes()), service::bytes_of(prefixes),
                                  service::bytes_of(prefix_base)});
  if (body.size() > service::kMaxSignedBodyBytes) {
    throw Error(fmt::format("one change can have {} MiB at most, at 8 bytes for an IPv4 prefix and 24 for an IPv6 one",
                            service::kMaxSignedBodyBytes >> 20U));
  }
  return service::text_of(body);
}

std::vector<Answer> send_to_each(const Cluster& cluster, std::span<const NodeName> nodes, const char* path,
                                 const Revision& revision) {
  return service::Client(cluster).ask_all(nodes, {path, {}, service::Method::kPost, revision.bytes(), kNodeLimit});
}

/// A dead host would hold up each later call for its whole limit.
std::vector<NodeName> answering(const Cluster& cluster, std::span<const NodeName> all) {
  const std::vector<Answer> answers = service::Client(cluster).ask_all(all, {.path = "/v1/status", .timeout = 2s});
  std::vector<NodeName> nodes;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (answers[i].ok()) {
      nodes.push_back(all[i]);
    }
  }
  return nodes;
}

void print_difference(const std::filesystem::path& file, std::string_view before, std::string_view after) {
  const std::vector<std::string> lines = difference(before, after);
  fmt::print("{}:{}\n", file.filename().string(), lines.empty() ? " no change" : "");
  for (const std::string& line : std::span(lines).first(std::min(lines.size(), kMostLines))) {
    fmt::print("  {}\n", line);
  }
  if (lines.size() > kMostLines) {
    fmt::print("  and {} more\n", grouped(lines.size() - kMostLines));
  }
}

void print_prefixes(const Json& plan) {
  for (const auto& [field, heading] :
       {std::pair{"added", "to add"}, {"retired", "to retire"}, {"put_off", "left as they are for a ban"}}) {
    const auto count = plan.at(field).at("count").get<std::size_t>();
    const auto first = plan.at(field).at("first").get<std::vector<std::string>>();
    fmt::print("Prefixes {}: {}{}\n", heading, grouped(count),
               count == 0 ? "" : fmt::format(" ({}{})", fmt::join(first, ", "), count > first.size() ? ", ..." : ""));
  }
  fmt::print("Spare keys: {}\n", grouped(plan.at("room")));
}

/// A change that a replica has judged as a whole, and that every running node could take.
class Change {
 public:
  /// Throws Error if it is no such change.
  Change(const std::filesystem::path& cluster, const ApplyOptions& options)
      : settings_(Settings::load(cluster)),
        prefixes_(options.prefixes.empty() ? "" : ingest::read_prefix_file(options.prefixes).pack()) {
    settings_.require_detector();
    refuse_clashes(settings_);
    const Revision draft = settings_.as_revision();
    std::ignore = service::RulesFile::parse(settings_, draft.rules());
    // A dead host keeps both surveys waiting, so they run side by side.
    auto survey = std::async([this] { return answering(settings_.cluster, service::names_of(settings_.cluster)); });
    followers_ = running_followers(settings_);
    const Answer answer =
        send_change(settings_, followers_, {.path = calls::kPlan, .body = call_body(draft, prefixes_)});
    plan_ = answer.ok() ? answer.body : throw Error(answer.error());
    present_ = Revision::decode(service::unescaped(plan_.at("present")));
    next_ = Revision(service::RevisionId::parse(plan_.value("next", "")), draft.cluster(), draft.rules());
    nodes_ = survey.get();
    try_out(settings_.cluster, nodes_);
    try_out_at_old_addresses();
  }

  void print() const {
    const std::uint64_t number = present_.id().number;
    fmt::print("Compared with {}:\n",
               number == 0 ? "the files on a replica's host" : fmt::format("revision {}", number));
    print_difference(settings_.file, present_.cluster(), next_.cluster());
    print_difference(settings_.rules_file, present_.rules(), next_.rules());
    if (!prefixes_.empty()) {
      print_prefixes(plan_);
    }
    if (!restarts_.empty()) {
      fmt::print("These nodes take some of it only when you restart them:{}\n", text_of(restarts_, settings_.cluster));
    }
  }

  /// Throws Error if the change would undo another folder's. The witnesses refuse it if a further one gets in between.
  void require_base(std::uint64_t overwrite) const {
    const std::uint64_t number = present_.id().number;
    const std::string present = present_.digest();
    if (number != 0 && number != overwrite && present != next_.digest() &&
        present != service::FolderNote::read(settings_.file).base) {
      throw Error(fmt::format(
          "nothing was changed, because these files were not edited from revision {0}, and may undo "
          "someone's change. Edit them until the difference shows only what you intend, and add --overwrite {0}",
          number));
    }
  }

  /// Returns the exit status.
  [[nodiscard]] int commit() const {
    const Answer answer =
        send_change(settings_, followers_,
                    {.path = calls::kCommit, .body = call_body(next_, prefixes_, plan_.value("prefix_base", ""))});
    if (!answer.ok()) {
      return report_failure(answer);
    }
    try {
      service::FolderNote{next_.id(), next_.digest()}.write(settings_.file);
    } catch (const Error& error) {
      fmt::print(stderr, "Warning: edits of these files will take effect only by `apply --overwrite`: {}\n",
                 error.what());
    }
    spread(prefixes_.empty() ? 0 : answer.body.at("prefix_changes").get<std::size_t>());
    return 0;
  }

 private:
  void try_out(const Cluster& cluster, std::span<const NodeName> nodes) {
    const std::vector<Answer> answers = send_to_each(cluster, nodes, calls::kTry, next_);
    Remarks refusals;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      const auto parts = answers[i].body.value("needs_restart", std::vector<std::string>());
      if (!parts.empty()) {
        restarts_[fmt::to_string(fmt::join(parts, ", "))].push_back(nodes[i]);
      } else if (!answers[i].ok() && answers[i].status != 0) {
        refusals[answers[i].error()].push_back(nodes[i]);
      }
    }
    if (!refusals.empty()) {
      throw Error(fmt::format("not every node could take it.{}", text_of(refusals, cluster)));
    }
  }

  /// A node that still runs where it was must have its say.
  void try_out_at_old_addresses() {
    const Cluster before = settings_.with(std::make_shared<const Revision>(present_)).cluster;
    std::vector<NodeName> moved = service::names_of(settings_.cluster);
    std::erase_if(moved, [&](NodeName node) {
      return node.id >= before.nodes(node.role).size() || node.in(before).http == node.in(settings_.cluster).http;
    });
    try_out(before, answering(before, moved));
  }

  /// The nodes would fetch it themselves. This is sooner, and tells how they fare.
  void spread(std::size_t prefix_changes) const {
    const std::vector<Answer> answers = send_to_each(settings_.cluster, nodes_, calls::kTake, next_);
    const std::vector<NodeName> behind =
        prefix_changes == 0 ? std::vector<NodeName>() : await_followers(settings_, followers_, prefix_changes);
    Remarks problems;
    std::vector<NodeName> missing = service::names_of(settings_.cluster);
    const std::size_t all = missing.size();
    for (std::size_t i = 0; i < nodes_.size(); ++i) {
      if (answers[i].ok() && std::ranges::count(behind, nodes_[i]) == 0) {
        std::erase(missing, nodes_[i]);
      }
      for (const std::string& problem : answers[i].body.value("problems", std::vector<std::string>())) {
        problems[problem].push_back(nodes_[i]);
      }
    }
    if (!missing.empty()) {
      problems["Not reached. Each catches up by itself."] = missing;
    }
    fmt::print("Applied as revision {}, which {} of {} nodes have.{}\n", next_.id().number, all - missing.size(), all,
               text_of(problems, settings_.cluster));
  }

  Settings settings_;
  std::string prefixes_;
  std::vector<NodeName> followers_;
  std::vector<NodeName> nodes_;
  Json plan_;
  Revision present_;
  Revision next_;
  Remarks restarts_;
};

}  // namespace

int apply(const std::filesystem::path& cluster, const ApplyOptions& options) {
  std::optional<Change> change;
  try {
    change.emplace(cluster, options);
  } catch (const Error& error) {
    throw Error(fmt::format("nothing was changed, because {}", error.what()));
  }
  change->print();
  change->require_base(options.overwrite);
  return options.dry_run ? 0 : change->commit();
}

}  // namespace tallycast::cli
