// Calls to a cluster's nodes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/config/node_name.hpp"
#include "detector/config/settings.hpp"
#include "detector/http/http.hpp"
#include "detector/http/replay_guard.hpp"

namespace tallycast::detector {

/// How the error begins when an order was sent to a node that did not answer.
inline constexpr std::string_view kOutcomeUnknown = "it is not known whether the order takes effect";

/// How long a host is awaited when its answer is not needed. A silent one delays every command by this.
inline constexpr Duration kPromptAnswer = std::chrono::milliseconds(300);

struct HttpAnswer {
  /// Zero if the node did not answer.
  unsigned status = 0;
  /// An object, which has "error" unless ok().
  Json body = Json::object();
  /// Half way through the call, which is about when the node made the answer.
  Time midway;
  /// What answered does not have the cluster key, or is another node. The status is zero.
  bool is_stranger = false;
  /// The node may have got the call, and no answer of its own came back.
  bool is_lost = false;

  [[nodiscard]] bool ok() const { return status == http_status::kOk; }
  [[nodiscard]] std::string error() const { return body.value("error", ""); }
};

/// Of the history that an answer to /v1/status names, or zero.
inline std::uint64_t generation_of(const HttpAnswer& status) {
  return status.body.value("history", Json::object()).value("generation", std::uint64_t{0});
}

/// Usable from any thread. `cluster` must outlive it.
class Client {
 public:
  /// Signs its calls with the cluster key, and takes only answers that are signed.
  explicit Client(const Cluster& cluster) : cluster_(&cluster) {}
  /// For an operator's commands, which send a token. It signs if that is empty, or a node takes none yet.
  Client(const Cluster& cluster, std::string token) : cluster_(&cluster), token_(std::move(token)) {}

  [[nodiscard]] const Cluster& cluster() const { return *cluster_; }
  [[nodiscard]] HttpAnswer ask(NodeName node, const Call& call) const;
  /// Asks many at a time, so that dead hosts cost one timeout between them. Answers are in the order of `nodes`.
  [[nodiscard]] std::vector<HttpAnswer> ask_all(std::span<const NodeName> nodes, const Call& call) const;
  /// Those that accept a connection within kPromptAnswer and a round trip, in the order in which they do. It returns as
  /// soon as it has `enough`. A call to a host beyond a cut would take its whole timeout to fail.
  [[nodiscard]] std::vector<NodeName> in_reach(std::span<const NodeName> nodes, std::size_t enough = SIZE_MAX) const;

 private:
  /// If there is a `long_body`, it gets that of a long answer, unparsed.
  [[nodiscard]] HttpAnswer ask(NodeName node, const Call& call, std::string* long_body) const;
  /// It is signed if there is a nonce.
  [[nodiscard]] HttpAnswer send(NodeName node, const Call& call, const std::optional<CallNonce>& nonce,
                                std::string* long_body) const;

  const Cluster* cluster_;
  std::string token_;
};

/// A command's client. A cluster of the library alone has no token of its own, so it is called as by a node.
Client operator_client(const Settings& settings);

}  // namespace tallycast::detector
