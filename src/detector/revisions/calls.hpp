// The signed calls by which nodes and commands borrow and give revisions.
#pragma once

#include "detector/http/http_client.hpp"
#include "detector/revisions/follower.hpp"

namespace tallycast::detector {

/// One for each node, which is empty if it did not answer.
std::vector<std::optional<Loan>> ask_for_loans(const Client& client, std::span<const NodeName> nodes,
                                               const LoanRequest& request, Duration limit);
/// `own`, merged with the revisions of these nodes.
Revision borrow_revision(const Client& client, std::span<const NodeName> nodes, Revision own, Duration limit);

/// What only an operator's command adds to a revision that it gives.
struct Vouching {
  /// Of the starts that may take tokens once they have it.
  std::vector<std::string> nonces;
  /// Has the node give it to the witnesses before it answers, and say in "saved" whether they have it.
  bool saves = false;
};

/// A node that has taken the revision answers 200.
std::vector<HttpAnswer> give_revision(const Client& client, std::span<const NodeName> nodes, const Revision& revision,
                                      Duration limit, const Vouching& vouching = {});

/// A POST that answers 409 with the cause if `handle` throws Error.
HttpRoute refusing_errors(std::function<HttpResponse(const Request&)> handle);

/// The other end of those calls. `describe` gives the answer to one that has given a revision.
void add_revision_routes(HttpRoutes& routes, RevisionFollower& follower, std::function<Json()> describe);

}  // namespace tallycast::detector
