#include "protocol/sync/vectors.hpp"

namespace tallycast {
namespace {

/// Answers that lost a page are never completed.
constexpr std::size_t kMostAssemblies = 16;

}  // namespace

VectorExchange::VectorExchange(Context& context, const Streams& streams)
    : context_(&context), streams_(&streams), token_(context.random()) {}

bool VectorExchange::settled(const Stream& stream) const {
  return !stream.newest && stream.released >= stream.through &&
         (role_of(context_->self) != Role::kWitness || stream.on_disk >= stream.through);
}

std::uint64_t VectorExchange::settled_digest() const {
  std::uint64_t digest = 0;
  for (const Stream& stream : streams_->all()) {
    digest += settled(stream) ? stream.weight * (stream.through - streams_->start()) : 0;
  }
  return digest;
}

void VectorExchange::request(NodeId to, Life announce) {
  context_->send(to, VectorRequest{token_, announce, settled_digest()});
}

void VectorExchange::serve(NodeId to, const VectorRequest& request, const WitnessState& witness) {
  const bool omits_settled = request.settled == settled_digest();
  std::vector<VectorRow> rows;
  for (const Stream& stream : streams_->all()) {
    if (!omits_settled || !settled(stream)) {
      rows.push_back({stream.at(stream.through), stream.on_disk});
    }
  }
  VectorPage page{.token = request.token,
                  .answer = context_->random(),
                  .pages = static_cast<std::uint16_t>((rows.size() / VectorPage::kMaxRows) + 1),
                  .witness = witness,
                  .omits_settled = omits_settled};
  for (const VectorRow& row : rows) {
    page.rows.push_back(row);
    if (page.rows.size() == VectorPage::kMaxRows) {
      context_->send(to, page);
      page.rows.clear();
      ++page.page;
    }
  }
  context_->send(to, page);
}

std::optional<PeerVector> VectorExchange::on_page(NodeId from, const VectorPage& page) {
  if (page.token != token_ || page.page >= page.pages) {
    return std::nullopt;
  }
  if (assemblies_.size() > kMostAssemblies) {
    assemblies_.clear();
  }
  Assembly& assembly = assemblies_[from];
  if (assembly.answer != page.answer) {
    assembly = {.answer = page.answer};
  }
  assembly.pages[page.page] = page.rows;
  if (assembly.pages.size() < page.pages) {
    return std::nullopt;
  }
  PeerVector vector{.witness = page.witness, .omits_settled = page.omits_settled};
  for (const auto& [index, rows] : assembly.pages) {
    std::ranges::copy_if(rows, std::back_inserter(vector.rows), Streams::valid, &VectorRow::applied);
  }
  assemblies_.erase(from);
  ++context_->metrics.vectors_fetched;
  return vector;
}

}  // namespace tallycast
