// Calls to a cluster's nodes.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "detector/service/http.hpp"
#include "detector/service/json.hpp"
#include "detector/service/node_name.hpp"

namespace tallycast::service {

struct Call {
  std::string path;
  Query query;
  Method method = Method::kGet;
  std::string body;
  Duration timeout = std::chrono::seconds(1);
};

struct Answer {
  /// Zero if the node did not answer.
  unsigned status = 0;
  /// An object, which has "error" unless ok().
  Json body = Json::object();
  /// Half way through the call, which is about when the node made the answer.
  Time midway;

  [[nodiscard]] bool ok() const { return status == http_status::kOk; }
  [[nodiscard]] std::string error() const { return body.value("error", ""); }
};

/// Usable from any thread. `cluster` must outlive it.
class Client {
 public:
  Client(const Cluster& cluster, std::string token) : cluster_(&cluster), token_(std::move(token)) {}

  [[nodiscard]] const Cluster& cluster() const { return *cluster_; }
  [[nodiscard]] Answer ask(NodeName node, const Call& call) const;
  /// Asks many at a time, so that dead hosts cost one timeout between them. Answers are in the order of `nodes`.
  [[nodiscard]] std::vector<Answer> ask_all(std::span<const NodeName> nodes, const Call& call) const;

 private:
  const Cluster* cluster_;
  std::string token_;
};

}  // namespace tallycast::service
