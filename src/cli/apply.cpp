#include "cli/apply.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>

#include "cli/actor_removal.hpp"
#include "cli/clashes.hpp"
#include "cli/delivery.hpp"
#include "cli/difference.hpp"
#include "cli/folder_revision.hpp"
#include "cli/followers.hpp"
#include "cli/output.hpp"
#include "cli/text_output.hpp"
#include "detector/api/apply_api.hpp"
#include "detector/api/prefix_api.hpp"
#include "detector/config/configuration.hpp"
#include "detector/config/rules_file.hpp"
#include "detector/http/http_server.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "runtime/disk/lineage.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using detector::HttpAnswer;
using detector::Json;
using detector::NodeName;
using detector::Revision;
using detector::Settings;
namespace applying = detector::apply_calls;

/// A node with a full routing table and a busy host needs seconds to take new rules.
constexpr Duration kNodeLimit = 30s;
/// The exit status when the revision is made, and a node cannot run by it or may lack a revocation.
constexpr int kNotInForce = 4;

/// Nodes, by what there is to say of them.
using Remarks = std::map<std::string, std::vector<NodeName>>;

std::string text_of(const Remarks& remarks, const Cluster& cluster) {
  std::string text;
  for (const auto& [remark, nodes] : remarks) {
    text += fmt::format("\n{}: {}", detector::list(nodes, cluster), remark);
  }
  return text;
}

std::string call_body(const Revision& revision, std::string_view prefixes, std::string_view prefix_base = {}) {
  Buffer body;
  body.reserve(sizeof(detector::ApplyCall) + revision.bytes().size() + prefixes.size() + prefix_base.size());
  Writer{body}(detector::ApplyCall{detector::bytes_of(revision.bytes()), detector::bytes_of(prefixes),
                                   detector::bytes_of(prefix_base)});
  if (body.size() > detector::kMaxSignedBodyBytes) {
    throw Error(fmt::format("one change can have {} MiB at most, at 8 bytes for an IPv4 prefix and 24 for an IPv6 one",
                            detector::kMaxSignedBodyBytes >> 20U));
  }
  return detector::text_of(body);
}

std::vector<detector::TokenSpec> tokens_of(const Revision& revision) {
  Section top = Section::parse("the applied cluster file", revision.cluster());
  return detector::read_tokens(top);
}

bool is_within(const detector::Grants& some, const Revision& revision) {
  return std::ranges::includes(revision.revoked(), some);
}

void print_summary(const char* heading, const Json& summary) {
  const auto count = summary.at("count").get<std::size_t>();
  const auto first = summary.at("first").get<std::vector<std::string>>();
  tell("Prefixes {}: {}{}\n", heading, grouped(count),
       count == 0 ? "" : fmt::format(" ({}{})", fmt::join(first, ", "), count > first.size() ? ", ..." : ""));
}

void print_prefixes(const Json& plan) {
  print_summary("to add", plan.at("added"));
  print_summary("to retire", plan.at("retired"));
  print_summary("left as they are for a ban", plan.at("put_off"));
  tell("Spare keys: {}\n", grouped(plan.at("room")));
}

/// A change that has been judged as a whole, and that every running node could take.
class Change {
 public:
  /// Throws Error if it is no such change.
  Change(const std::filesystem::path& cluster, const ApplyOptions& options)
      : settings_(Settings::load(cluster)),
        is_direct_(options.without_witnesses),
        prefixes_(options.prefixes.empty() ? "" : detector::read_prefix_file(options.prefixes).pack()) {
    settings_.require_detector();
    refuse_clashes(settings_);
    std::ignore = Lineage::read(settings_.cluster.lineage);
    const Revision draft = settings_.as_revision();
    std::ignore = detector::RulesFile::parse(settings_, draft.rules());
    // A dead host keeps both surveys waiting, so they run side by side.
    auto survey = std::async([this] { return RunningState::of(settings_); });
    followers_ = running_followers(settings_);
    if (std::error_code absent; !is_direct_) {
      plan(draft);
    } else if (!followers_.empty() && exists(settings_.prefix_file, absent)) {
      // Otherwise the prefixes are not known, and each node reports any rule that does not fit them.
      std::ignore = detector::Configuration::load(settings_, detector::known_prefixes(settings_));
    }
    survey_ = survey.get();
    present_ = present_.merged(survey_.revision);
    shown_ = present_.is_applied() ? present_ : own_texts(settings_.cluster, survey_);
    make_next();
    try_out(settings_.cluster, survey_.nodes);
    try_out_at_old_addresses();
    removal_ = ActorRemoval(settings_, shown_, options.actors_down);
  }

  void print() const {
    const std::uint64_t number = present_.id().number;
    tell("Compared with {}:\n", number == 0 ? "the files that a node runs by" : fmt::format("revision {}", number));
    print_difference(settings_.file, difference(shown_.cluster(), next_.cluster()));
    print_difference(settings_.rules_file, difference(shown_.rules(), next_.rules()));
    if (!present_.covers(Revision::revoking(next_.revoked()))) {
      tell("Every token or role that the cluster has had, and that these files lack, is revoked for good.\n");
    }
    for (const auto& [id, digest] : present_.parts().lost) {
      tell("Revision {} ({}) was made apart, and has lost. Only its revocations hold.\n", id.number, digest);
    }
    if (!prefixes_.empty()) {
      print_prefixes(plan_);
    }
    if (!restarts_.empty()) {
      tell("These nodes take some of it only when you restart them:{}\n", text_of(restarts_, settings_.cluster));
    }
  }

  /// Throws Error if the change would undo another's. The witnesses refuse it if a further revision gets in between.
  void require_base(std::optional<std::uint64_t> overwrite) const {
    detector::Tokens tokens(settings_.accepted_tokens());
    tokens.revoke(next_.revoked());
    if (const std::vector<std::string> names = tokens.refused(); !names.empty()) {
      throw Error(fmt::format(
          "nothing was changed, because these files list tokens or roles that were revoked, which is for good: {}. "
          "Remove them, and add new ones if need be",
          fmt::join(names, ", ")));
    }
    if (const std::uint64_t number = present_.id().number; number != overwrite && !is_based_on(settings_, present_)) {
      throw Error(fmt::format(
          "nothing was changed, because these files were not edited from revision {0}, and may undo someone's change. "
          "Edit them until the difference shows only what you intend, and add --overwrite {0}",
          number));
    }
  }

  /// Returns the exit status.
  [[nodiscard]] int commit() const {
    if (is_direct_) {
      return after_commit([this] { return spread(next_, 0, true); });
    }
    const HttpAnswer answer =
        send_change(settings_, followers_,
                    {.path = applying::kCommit, .body = call_body(next_, prefixes_, plan_.value("prefix_base", ""))});
    if (!answer.ok() && !answer.body.value("has_revision", false)) {
      return report_failure(answer);
    }
    return after_commit([&] { return finish(answer); });
  }

 private:
  /// For an answer which says that the witnesses have the revision.
  [[nodiscard]] int finish(const HttpAnswer& answer) const {
    if (const Json taken_back = answer.body.value("taken_back", Json::object()); taken_back.value("count", 0) != 0) {
      print_summary("put back for a ban that came meanwhile", taken_back);
    }
    const Revision saved = next_.merged(Revision::decode(detector::unescaped(answer.body.value("revision", Json()))));
    if (!answer.ok()) {
      // It may lack revocations that the witnesses have gained since the plan.
      std::ignore = spread(saved, 0, false);
      return report_failure(answer);
    }
    return spread(saved, prefixes_.empty() ? 0 : answer.body.at("prefix_changes").get<std::size_t>(), true);
  }

  void plan(const Revision& draft) {
    const HttpAnswer answer =
        send_change(settings_, followers_, {.path = applying::kPlan, .body = call_body(draft, prefixes_)});
    if (!answer.ok()) {
      const bool is_outage = answer.status == 0 || answer.status == detector::http_status::kUnavailable;
      throw Error(answer.error() +
                  (is_outage && prefixes_.empty() ? ". If it cannot wait, add --without-witnesses" : ""));
    }
    plan_ = answer.body;
    present_ = Revision::decode(detector::unescaped(plan_.at("present")));
  }

  void make_next() {
    Revision::Parts next = revision_from(settings_, present_);
    next.id.generation = std::max(next.id.generation, plan_.value("generation", std::uint64_t{0}));
    const Revision noted = detector::FolderNote::read(settings_).revision;
    const std::vector<detector::TokenSpec> listed = settings_.accepted_tokens();
    detector::Grants own = detector::grants_beyond(detector::grants_of(tokens_of(noted)), listed);
    own.merge(detector::removals_in(settings_));
    detector::Grants others = detector::grants_of(tokens_of(present_));
    others.insert(survey_.known.begin(), survey_.known.end());
    next.revoked.merge(detector::grants_beyond(std::move(others), listed));
    next.revoked.insert(own.begin(), own.end());
    // The nodes may have this folder's revocations already, from a command that was cut short. A folder with no
    // noted revision cannot tell which are its own.
    revokes_ = !is_within(next.revoked, present_) || !is_within(noted.is_applied() ? own : next.revoked, noted);
    next_ = Revision(std::move(next));
  }

  void try_out(const Cluster& cluster, std::span<const NodeName> nodes) {
    const std::vector<HttpAnswer> answers = detector::Client(cluster).ask_all(
        nodes, {applying::kTry, {}, detector::Method::kPost, next_.bytes(), kNodeLimit});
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

  /// A node that is being moved or retired, and still runs, must have its say.
  void try_out_at_old_addresses() {
    const Cluster before = settings_.with(std::make_shared<const Revision>(next_.id(), shown_.cluster(), "")).cluster;
    std::vector<NodeName> moved = detector::names_of(before);
    std::erase_if(moved, [&](NodeName node) {
      const Cluster& after = settings_.cluster;
      return node.id >= after.nodes(node.role).size() ||
             (node.in(before).http == node.in(after).http && !node.in(after).retired);
    });
    const std::vector<HttpAnswer> answers =
        detector::Client(before).ask_all(moved, {.path = "/v1/status", .timeout = 2s});
    std::erase_if(moved, [&](const NodeName& node) { return !answers[&node - moved.data()].ok(); });
    try_out(before, moved);
  }

  /// The nodes would fetch it themselves. This is sooner, and tells how they fare. Returns the exit status.
  [[nodiscard]] int spread(const Revision& saved, std::size_t prefix_changes, bool vouches) const {
    RevisionDelivery delivery = RevisionDelivery::make(
        settings_, survey_, saved, {.revokes = revokes_, .is_saved = !is_direct_, .vouches = vouches});
    std::vector<NodeName>& missing = delivery.missing;
    for (const NodeName behind :
         prefix_changes == 0 ? std::vector<NodeName>() : await_followers(settings_, followers_, prefix_changes)) {
      missing.insert(missing.end(), std::ranges::count(missing, behind) == 0 ? 1 : 0, behind);
    }
    Remarks problems;
    bool is_in_force = true;
    for (std::size_t i = 0; i < survey_.nodes.size(); ++i) {
      const Json& answer = delivery.answers[i].body;
      for (const std::string& problem : answer.value("problems", std::vector<std::string>())) {
        problems[problem].push_back(survey_.nodes[i]);
      }
      if (!answer.value("in_force", true) || answer.value("superseded", false)) {
        problems["It has the revision, but runs by other tokens, rules or nodes."].push_back(survey_.nodes[i]);
        is_in_force = false;
      }
    }
    const std::size_t all = detector::names_of(settings_.cluster).size();
    if (is_direct_ && missing.size() == all) {
      problems["Not reached. Copy this folder to their hosts, and they start with it."] = missing;
      is_in_force = false;
    } else if (!missing.empty()) {
      problems["Not reached. Each catches up by itself."] = missing;
    }
    tell("Applied as revision {}, which {} of {} nodes have.{}\n", next_.id().number, all - missing.size(), all,
         text_of(problems, settings_.cluster));
    for (const std::string& failure : {delivery.failure, removal_.failure(settings_, saved)}) {
      if (!failure.empty()) {
        warn("tallycast: {}\n", failure);
        is_in_force = false;
      }
    }
    return is_in_force ? 0 : kNotInForce;
  }

  Settings settings_;
  bool is_direct_;
  std::string prefixes_;
  std::vector<NodeName> followers_;
  RunningState survey_;
  Json plan_ = Json::object();
  Revision present_;
  /// What the difference is shown from.
  Revision shown_;
  Revision next_;
  bool revokes_ = false;
  Remarks restarts_;
  ActorRemoval removal_;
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
