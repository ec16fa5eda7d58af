#include "cli/adopt.hpp"

#include <fmt/format.h>

#include "cli/output.hpp"
#include "cli/running.hpp"
#include "detector/api/backup_api.hpp"
#include "detector/http/http_client.hpp"

namespace tallycast::cli {

int adopt(const std::filesystem::path& cluster_file, const NamedShards& shards) {
  const auto settings = running_settings(detector::Settings::load(cluster_file), Lenders::kAll);
  const Cluster& cluster = settings.cluster;
  require_shards(shards, cluster);
  std::vector<detector::NodeName> witnesses = detector::names_of(cluster, Role::kWitness);
  std::erase_if(witnesses, [&](detector::NodeName witness) {
    return !shards.empty() && !shards.contains(witness.shard_in(cluster).value_or(0));
  });
  const std::vector<detector::HttpAnswer> answers = detector::Client(cluster).ask_all(
      witnesses, {.path = detector::backup_calls::kAdopt, .method = detector::Method::kPost, .body = "{}"});
  bool has_adopted = false;
  std::string failures;
  for (std::size_t nth = 0; nth < witnesses.size(); ++nth) {
    const std::string name = witnesses[nth].in_full(cluster);
    if (!answers[nth].ok()) {
      failures += fmt::format("\n{}: {}", name, answers[nth].error());
    } else if (answers[nth].body.value("adopted", false)) {
      tell("{} takes its copied folder for its own, and starts again.\n", name);
      has_adopted = true;
    }
  }
  if (!failures.empty()) {
    throw Error("not every witness has answered; if its folder was moved too, start it and run this again" + failures);
  }
  if (!has_adopted) {
    tell("No witness waits on a copied folder, so nothing was changed.\n");
  }
  return 0;
}

}  // namespace tallycast::cli
