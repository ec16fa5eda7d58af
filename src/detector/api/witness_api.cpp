#include "detector/api/witness_api.hpp"

#include <array>
#include <memory>
#include <mutex>

#include "detector/api/counts_request.hpp"
#include "detector/config/json.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/api/recovery.hpp"

namespace tallycast::detector {
namespace {

/// Witness 0 keeps the first identity that its process is given, so that commands which run together all use that one.
class Preparation {
 public:
  Preparation(const Cluster& cluster, std::uint16_t id) : cluster_(&cluster), id_(id) {}

  HttpResponse answer(const Request& request) try {
    request.allow_only({});
    const std::scoped_lock lock(mutex_);
    const std::string identity = founding_.empty() || id_ != 0 ? request.body : founding_;
    const bool prepared = !request.body.empty() && prepare_witness(*cluster_, id_, identity);
    if (prepared) {
      founding_ = identity;
    }
    return HttpResponse::json({{"prepared", prepared}, {"founding", founding_}, {"identity", cluster_->identity}});
  } catch (const Error& error) {
    return HttpResponse::error(http_status::kConflict, error.what());
  }

 private:
  const Cluster* cluster_;
  std::uint16_t id_;
  std::mutex mutex_;
  std::string founding_;
};

HttpResponse go_on(Node& witness, bool may_give_up, const Request& request) {
  // Routers' grants keep a generation in 32 bits.
  constexpr unsigned kLatestGeneration = 4'000'000'000;
  request.allow_only({"after"});
  require_no_body(request);
  const std::vector<std::string_view> named = request.values("after");
  const std::optional<unsigned> after = named.empty() ? 0 : parse_number(named.front());
  if (!after || *after > kLatestGeneration) {
    throw HttpError(http_status::kMalformed, "after must be a Unix time in seconds");
  }
  constexpr std::array kWaits{"nothing", "replicas", "updates", "folders"};
  const WitnessStanding::Wait wait = standing_of(witness).waits_for;
  const bool gives_up = may_give_up && wait > WitnessStanding::Wait::kReplicas;
  const bool accepted = gives_up ? accept_loss_after(witness, *after) : excuse_replicas(witness);
  return HttpResponse::json({{"accepted", accepted}, {"waits_for", kWaits.at(raw(wait))}});
}

}  // namespace

HttpRoutes witness_routes(const Cluster& cluster, std::uint16_t id, Node& witness) {
  return {{"/v1/accept-loss", {Method::kPost, std::bind_front(go_on, std::ref(witness), true)}},
          {"/v1/excuse-replicas", {Method::kPost, std::bind_front(go_on, std::ref(witness), false)}},
          {"/v1/found",
           {Method::kPost, std::bind_front(&Preparation::answer, std::make_shared<Preparation>(cluster, id))}}};
}

}  // namespace tallycast::detector
