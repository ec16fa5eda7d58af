#include "cli/running.hpp"

#include <fmt/format.h>

#include "detector/http/http_client.hpp"
#include "detector/revisions/calls.hpp"

namespace tallycast::cli {
namespace {

using namespace std::chrono_literals;
using service::NodeName;

/// A silent host delays every command by this.
constexpr Duration kPromptAnswer = 300ms;
constexpr Duration kLendLimit = 2s;

std::vector<NodeName> few_that_answer(const service::Client& client) {
  constexpr NodeName kNobody{Role::kReplica, kMaxReplicas};
  const std::vector<NodeName> few = service::some_others(client.cluster(), kNobody, 0);
  const std::vector<service::Answer> answers = client.ask_all(few, {.path = "/readyz", .timeout = kPromptAnswer});
  std::vector<NodeName> answering;
  for (std::size_t i = 0; i < few.size(); ++i) {
    if (answers[i].status != 0) {
      answering.push_back(few[i]);
    }
  }
  return answering;
}

}  // namespace

service::Settings running_settings(const service::Settings& files, Lenders lenders) try {
  if (!files.detects()) {
    return files;
  }
  const service::Client client(files.cluster);
  const std::vector<NodeName> few = lenders == Lenders::kFew ? few_that_answer(client) : std::vector<NodeName>();
  service::Settings running = files.with(std::make_shared<const service::Revision>(
      service::borrow_revision(client, few.empty() ? service::names_of(files.cluster) : few, {}, kLendLimit)));
  running.token = files.token;
  return running;
} catch (const Error& error) {
  fmt::print(stderr, "Warning: this goes by {}, since the applied revision does not fit it: {}\n", files.file.string(),
             error.what());
  return files;
}

}  // namespace tallycast::cli
