#include "detector/revisions/calls.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "detector/config/cell_log.hpp"

namespace tallycast::detector {
namespace {

constexpr const char* kLendPath = "/v1/peer/applied";
constexpr const char* kTakePath = "/v1/peer/apply/take";

struct Gift {
  Bytes revision;
  /// With spaces between.
  Bytes nonces;
  std::uint8_t saves = 0;
  static void fields(auto& io, auto& m) { io(m.revision, m.nonces, m.saves); }
};

std::optional<Loan> loan_in(const HttpAnswer& answer) try {
  const Json& body = answer.body;
  if (!answer.ok()) {
    return std::nullopt;
  }
  Loan loan{.is_witnessed = body.at("witnessed"),
            .is_current = body.at("current"),
            .nonce = body.at("nonce"),
            .known = body.at("known")};
  if (std::string bytes; body.contains("revision")) {
    const bool is_sound = absl::Base64Unescape(body.at("revision").get<std::string>(), &bytes);
    loan.revision = is_sound ? Revision::decode(bytes) : throw Error("it is not Base64");
  }
  return loan;
} catch (const Json::exception&) {
  return std::nullopt;
} catch (const Error&) {
  // Nodes that read the witnesses report this.
  return std::nullopt;
}

}  // namespace

std::vector<std::optional<Loan>> ask_for_loans(const Client& client, std::span<const NodeName> nodes,
                                               const LoanRequest& request, Duration limit) {
  const HttpQuery query{{"variant", request.variant}, {"witnesses", request.needs_witnesses ? "1" : "0"}};
  std::vector<std::optional<Loan>> loans;
  for (const HttpAnswer& answer : client.ask_all(nodes, {.path = kLendPath, .query = query, .timeout = limit})) {
    loans.push_back(loan_in(answer));
  }
  return loans;
}

Revision borrow_revision(const Client& client, std::span<const NodeName> nodes, Revision own, Duration limit) {
  for (const std::optional<Loan>& loan : ask_for_loans(client, nodes, {own.variant()}, limit)) {
    if (auto next = loan && loan->revision ? advanced(own, *loan->revision, client.cluster()) : std::nullopt) {
      own = *std::move(next);
    }
  }
  return own;
}

std::vector<HttpAnswer> give_revision(const Client& client, std::span<const NodeName> nodes, const Revision& revision,
                                      Duration limit, const Vouching& vouching) {
  const std::string nonces = fmt::to_string(fmt::join(vouching.nonces, " "));
  const Gift gift{bytes_of(revision.bytes()), bytes_of(nonces), static_cast<std::uint8_t>(vouching.saves)};
  return client.ask_all(nodes, {kTakePath, {}, Method::kPost, text_of(serialize(gift)), limit});
}

HttpRoute refusing_errors(std::function<HttpResponse(const Request&)> handle) {
  return {Method::kPost, [handle = std::move(handle)](const Request& request) {
            try {
              return handle(request);
            } catch (const Error& error) {
              return HttpResponse::error(http_status::kConflict, error.what());
            }
          }};
}

void add_revision_routes(HttpRoutes& routes, RevisionFollower& follower, std::function<Json()> describe) {
  routes[kLendPath] = refusing_errors([&follower](const Request& request) {
    const auto value = [&request](const char* key) { return fmt::to_string(fmt::join(request.values(key), "")); };
    const Loan loan = follower.lend({value("variant"), value("witnesses") == "1"});
    Json answer{
        {"witnessed", loan.is_witnessed}, {"current", loan.is_current}, {"nonce", loan.nonce}, {"known", loan.known}};
    if (loan.revision) {
      answer["revision"] = absl::Base64Escape(loan.revision->bytes());
    }
    return HttpResponse::json(answer);
  });
  routes[kLendPath].method = Method::kGet;
  routes[kTakePath] = refusing_errors([&follower, describe = std::move(describe)](const Request& request) {
    const std::optional<Gift> gift = parse<Gift>(bytes_of(request.body));
    if (!gift) {
      throw Error("the call is malformed; use the nodes' release of the command");
    }
    const Revision revision = Revision::decode(text_of(gift->revision));
    const std::vector<std::string> nonces = absl::StrSplit(text_of(gift->nonces), ' ', absl::SkipEmpty());
    if (!follower.take_vouched(revision, nonces)) {
      throw Error("it is stopping");
    }
    if (!follower.latest()->covers(revision)) {
      throw Error("it belongs to the cluster that this one has left behind");
    }
    const bool is_saved = gift->saves != 0 && follower.save();
    Json answer = describe();
    answer["saved"] = is_saved;
    answer["superseded"] = !follower.latest()->follows(revision);
    return HttpResponse::json(answer);
  });
}

}  // namespace tallycast::detector
