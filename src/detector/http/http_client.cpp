#include "detector/http/http_client.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cerrno>
#include <future>
#include <thread>

#include "detector/bans/json_input.hpp"
#include "detector/config/distance.hpp"
#include "detector/http/call_signature.hpp"
#include "detector/http/call_source.hpp"
#include "detector/http/certificates.hpp"
#include "detector/http/channel.hpp"
#include "detector/http/http_exchange.hpp"
#include "detector/http/unparsed_answer.hpp"
#include "detector/http/url_client.hpp"
#include "runtime/config/cluster_file.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/net/port_probe.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kCallsAtOnce = 64;
constexpr std::size_t kLongBody = std::size_t{1} << 20U;
/// The longest that a node asks for is an actor's whole history. An operator may ask for every alert.
constexpr std::size_t kLongestForNode = std::size_t{128} << 20U;
constexpr std::size_t kLongestForOperator = std::size_t{1} << 30U;

HttpAnswer failure(std::string_view cause) { return {0, {{"error", cause}}}; }

/// Whatever answers in the node's place, such as a proxy, may have passed the call on.
HttpAnswer lost(std::string_view cause, unsigned status = 0) {
  return {.status = status, .body = {{"error", cause}}, .is_lost = true};
}

HttpAnswer answered_for(const HttpReply& reply, const std::string& address) {
  return lost(fmt::format("a gateway at {} answered {} in the node's place, or left out its header {}", address,
                          reply.status, kOwnAnswerHeader));
}

HttpAnswer failure(HttpReply::Outcome outcome, const std::string& address) {
  switch (outcome) {
    using enum HttpReply::Outcome;
    case kUnreachable:
      return failure("cannot connect to " + address);
    case kNoTls:
      return failure(
          fmt::format("no answer from {} to a TLS handshake; it is stuck, or runs a release before 0.9.0", address));
    case kStranger:
      return {
          .body = {{"error", fmt::format("what answers at {} has another cluster key, or is another node", address)}},
          .is_stranger = true};
    case kTooLong:
      return lost(fmt::format("the answer from {} is too long", address));
    default:
      return lost("no answer from " + address);
  }
}

HttpAnswer answer_of(const HttpReply& reply, const std::string& address, Time midway) {
  Json body = parse_json_or_null<Json>(reply.body);
  if (!body.is_object()) {
    return lost(fmt::format("{} answered {} without JSON", address, reply.status), http_status::kInternal);
  }
  const bool is_foreign = reply.status != http_status::kOk && reply.header(kOwnAnswerHeader).empty();
  if (is_foreign && !body["error"].is_string()) {
    body["error"] = fmt::format("{} answered {}", address, reply.status);
  }
  return {.status = reply.status, .body = std::move(body), .midway = midway, .is_lost = is_foreign};
}

}  // namespace

HttpAnswer ask_url(std::string_view url, const std::filesystem::path& ca_file, const std::string& token,
                   const Call& call) {
  const bool has_tls = url.starts_with("https://");
  const std::string_view rest = has_tls || url.starts_with("http://") ? url.substr(url.find("//") + 2) : "";
  const std::string address(rest.substr(0, rest.find_last_not_of('/') + 1));
  if (!HostPort::split(address)) {
    throw Error(fmt::format("{:?} is not a URL such as https://192.0.2.20:7400", url));
  }
  if (has_tls && ca_file.empty()) {
    throw Error("an https URL needs the cluster's ca.pem");
  }
  SSL_CTX* const trust = has_tls ? trust_in_authorities(read_text_file(ca_file)) : nullptr;
  const HttpReply reply = make_call({address, trust, "Bearer " + token, kLongestForNode}, call);
  if (reply.outcome != HttpReply::Outcome::kAnswered) {
    return failure(reply.outcome, address);
  }
  return reply.header(kOwnAnswerHeader).empty() ? answered_for(reply, address) : answer_of(reply, address, reply.asked);
}

HttpAnswer Client::ask(NodeName node, const Call& call) const { return ask(node, call, nullptr); }

HttpAnswer Client::ask(NodeName node, const Call& call, std::string* long_body) const {
  if (!token_.empty()) {
    if (HttpAnswer answer = send(node, call, std::nullopt, long_body); !answer.body.contains(kTokensClosed)) {
      return answer;
    }
  }
  // Clients are made for single calls, and a receiver must see one caller for the whole process.
  static CallCounter counter;
  const std::string& address = node.in(*cluster_).http;
  const CallNonce nonce = counter.next(address);
  HttpAnswer answer = send(node, call, nonce, long_body);
  if (answer.status != http_status::kUnauthorized || !answer.body.contains("run")) {
    return answer;
  }
  counter.learn(address, answer.body.at("run"));
  return send(node, call, counter.next(address), long_body);
}

HttpAnswer Client::send(NodeName node, const Call& call, const std::optional<CallNonce>& nonce,
                        std::string* long_body) const {
  const std::string& address = node.in(*cluster_).http;
  if (address.empty()) {
    return failure("it has no http address in the cluster file");
  }
  std::optional<CallSignature> signature;
  if (nonce) {
    signature =
        CallSignature::make(cluster_->key, {node, verb_of(call.method), call.path, call.query}, *nonce, call.body);
  }
  const Callee callee{.address = address,
                      .trust = uses_tls(address) ? trust_in(*cluster_) : nullptr,
                      .authorization = signature ? signature->text() : "Bearer " + token_,
                      .most_bytes = signature ? kLongestForNode : kLongestForOperator,
                      .source = source_of_call(*cluster_, address),
                      .round_trip = longest_round_trip(*cluster_)};
  HttpReply reply = make_call(callee, call);
  if (reply.outcome != HttpReply::Outcome::kAnswered) {
    return failure(reply.outcome, address);
  }
  const Time midway = reply.asked + (Clock::now() - reply.asked) / 2;
  const unsigned status = reply.status;
  // Release 0.9.0 does not name itself.
  const std::string answerer = reply.header(kOwnAnswerHeader);
  if (signature ? !same_secret(reply.header(kAnswerSignatureHeader), signature->of_answer(status, reply.body))
                : !answerer.empty() && answerer != node.to_string()) {
    HttpAnswer answer = failure(HttpReply::Outcome::kStranger, address);
    answer.is_lost = true;
    return answer;
  }
  if (!signature && answerer.empty() && call.method == Method::kPost && status == http_status::kOk) {
    return answered_for(reply, address);
  }
  if (const std::string type = reply.header("Content-Type");
      type == kPcapType || (signature && type == kUnparsedType)) {
    return {status, {{kUnparsedField, reply.body}}, midway};
  }
  if (long_body != nullptr && status == http_status::kOk && reply.body.size() > kLongBody) {
    long_body->swap(reply.body);
    return {.status = status, .midway = midway};
  }
  HttpAnswer answer = answer_of(reply, address, midway);
  if (nonce && status == http_status::kUnauthorized && answer.body.value("run", Json()) == nonce->receiver_run) {
    return lost(fmt::format("{} has had this call before", address));
  }
  return answer;
}

std::vector<HttpAnswer> Client::ask_all(std::span<const NodeName> nodes, const Call& call) const {
  std::vector<HttpAnswer> answers(nodes.size());
  std::vector<std::string> long_bodies(nodes.size());
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < nodes.size(); i = next++) {
      answers[i] = ask(nodes[i], call, &long_bodies[i]);
    }
  };
  std::vector<std::future<void>> workers(std::min(nodes.size(), kCallsAtOnce));
  for (std::future<void>& worker : workers) {
    // With no thread to be had, this one does the work when it waits.
    worker = std::async(std::launch::async | std::launch::deferred, work);
  }
  for (std::future<void>& worker : workers) {
    worker.get();
  }
  // A tree takes many times its text, and the heap would keep that much for each thread that has ever made one.
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!long_bodies[i].empty()) {
      answers[i] = answer_of({.status = http_status::kOk, .body = std::move(long_bodies[i])},
                             nodes[i].in(*cluster_).http, answers[i].midway);
    }
  }
  return answers;
}

std::vector<NodeName> Client::in_reach(std::span<const NodeName> nodes, std::size_t enough) const {
  std::vector<NodeName> reached;
  std::vector<std::pair<NodeName, PortProbe>> probes;
  for (const NodeName node : nodes) {
    if (const std::string& address = node.in(*cluster_).http; !address.empty()) {
      probes.emplace_back(
          node, PortProbe(HostPort::parse(address).socket_address(), SOCK_STREAM, source_of_call(*cluster_, address)));
    }
  }
  const Time deadline = Clock::now() + kPromptAnswer + longest_round_trip(*cluster_);
  // The last look comes after the deadline, however long this thread has stood still.
  for (bool is_last = false; !is_last && !probes.empty() && reached.size() < enough;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    is_last = Clock::now() >= deadline;
    for (auto probe = probes.begin(); probe != probes.end();) {
      const int outcome = probe->second.outcome({});
      if (outcome == 0) {
        reached.push_back(probe->first);
      }
      probe = outcome == ETIMEDOUT ? probe + 1 : probes.erase(probe);
    }
  }
  return reached;
}

Client operator_client(const Settings& settings) {
  return settings.detects() ? Client(settings.cluster, settings.own_token()) : Client(settings.cluster);
}

}  // namespace tallycast::detector
