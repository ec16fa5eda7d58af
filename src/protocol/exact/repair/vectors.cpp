#include "protocol/exact/repair/vectors.hpp"

#include "protocol/base/timers.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {
namespace {

/// An answer whose sender has died is never completed.
constexpr std::size_t kMostAssemblies = 16;
/// After this many requests that bring no page, the answer is too old to be worth finishing.
constexpr unsigned kMostFruitless = 3;
/// Room for the answers to a few hundred replicas that start together. The newest is kept whatever its size.
constexpr std::size_t kMostRowsKept = 200'000;
constexpr std::size_t kMostTold = 8 * Summed::kMaxMarks;
constexpr Duration kAnswerKept = (kMostFruitless + 1) * timers::kLongestRoundTrip;

}  // namespace

VectorExchange::VectorExchange(Context& context, const Streams& streams)
    : context_(&context), streams_(&streams), token_(context.make_token()) {}

void VectorExchange::request(NodeId to, Life announce) {
  VectorRequest request{.token = token_, .announce = announce, .retired = streams_->retired_digest()};
  if (const auto found = assemblies_.find(to); found != assemblies_.end()) {
    Assembly& assembly = found->second;
    if (++assembly.fruitless <= kMostFruitless) {
      request.answer = assembly.answer;
      for (std::uint16_t page = 0; page < assembly.count && request.pages.size() < VectorRequest::kMaxPages; ++page) {
        if (!assembly.pages.contains(page)) {
          request.pages.push_back(page);
        }
      }
    }
  }
  context_->send(to, request);
}

bool VectorExchange::serve_again(NodeId to, const VectorRequest& request, Time now) {
  for (; !answers_.empty() && now - answers_.front().made > kAnswerKept; answers_.pop_front()) {
    rows_kept_ -= answers_.front().vector.rows.size();
  }
  const auto kept = std::ranges::find(answers_, request.answer, &Answer::id);
  if (kept == answers_.end()) {
    return false;
  }
  for (const std::uint16_t page : request.pages) {
    send_page(to, request.token, *kept, page);
  }
  return true;
}

void VectorExchange::serve(NodeId to, const VectorRequest& request, const WitnessState& witness, Time now) {
  if (serve_again(to, request, now)) {
    return;
  }
  PeerVector vector{.witness = witness, .omits_retired = request.retired == streams_->retired_digest()};
  const bool is_witness = role_of(context_->self) == Role::kWitness;
  const auto add_row = [&](const Stream& stream) {
    if (!streams_->is_void(stream)) {
      vector.rows.push_back({stream.at(stream.through), is_witness ? stream.on_disk : stream.summed});
    }
  };
  if (vector.omits_retired) {
    streams_->for_each_unretired(add_row);
  } else {
    std::ranges::for_each(streams_->all(), add_row);
  }
  send(to, request.token, std::move(vector), now);
}

void VectorExchange::serve(NodeId to, const VectorRequest& request, const std::vector<UpdateId>& summed, Time now) {
  if (!serve_again(to, request, now)) {
    PeerVector vector;
    for (const UpdateId& position : summed) {
      vector.rows.push_back({{position}, position.number});
    }
    send(to, request.token, std::move(vector), now);
  }
}

void VectorExchange::tell_summed(NodeId to, std::vector<Mark> marks) {
  if (marks.size() > kMostTold) {
    std::ranges::rotate(marks, marks.begin() + static_cast<std::ptrdiff_t>(context_->random() % marks.size()));
    marks.resize(kMostTold);
  }
  for (std::span<const Mark> rest = marks; !rest.empty();) {
    const std::span<const Mark> some = rest.first(std::min(rest.size(), Summed::kMaxMarks));
    context_->send(to, Summed{{some.begin(), some.end()}});
    rest = rest.subspan(some.size());
  }
}

void VectorExchange::send(NodeId to, std::uint64_t token, PeerVector vector, Time now) {
  Answer answer{context_->random() | 1U, std::move(vector), now};
  for (std::uint16_t page = 0; page < answer.pages(); ++page) {
    send_page(to, token, answer, page);
  }
  if (answer.pages() > 1) {
    keep(std::move(answer));
  }
}

void VectorExchange::send_page(NodeId to, std::uint64_t token, const Answer& answer, std::uint16_t page) {
  if (page < answer.pages()) {
    const std::span rest = std::span(answer.vector.rows).subspan(page * VectorPage::kMaxRows);
    const std::span rows = rest.first(std::min(rest.size(), VectorPage::kMaxRows));
    context_->send(to, VectorPage{token,
                                  answer.id,
                                  page,
                                  answer.pages(),
                                  answer.vector.witness,
                                  {rows.begin(), rows.end()},
                                  answer.vector.omits_retired});
  }
}

void VectorExchange::keep(Answer answer) {
  rows_kept_ += answer.vector.rows.size();
  answers_.push_back(std::move(answer));
  while (answers_.size() > 1 && rows_kept_ > kMostRowsKept) {
    rows_kept_ -= answers_.front().vector.rows.size();
    answers_.pop_front();
  }
}

std::optional<PeerVector> VectorExchange::on_page(NodeId from, const VectorPage& page) {
  if (page.token != token_ || page.page >= page.pages) {
    return std::nullopt;
  }
  if (assemblies_.size() > kMostAssemblies && !assemblies_.contains(from)) {
    // Witnesses have the lowest ids.
    assemblies_.erase(std::prev(assemblies_.end()));
  }
  const auto [found, is_new] = assemblies_.try_emplace(from);
  Assembly& assembly = found->second;
  if (is_new || assembly.answer != page.answer) {
    if (!is_new && page.pages > 1 && assembly.fruitless <= kMostFruitless) {
      return std::nullopt;
    }
    assembly = {.answer = page.answer, .count = page.pages};
  }
  assembly.fruitless = 0;
  assembly.pages[page.page] = page.rows;
  if (assembly.pages.size() < page.pages) {
    return std::nullopt;
  }
  PeerVector vector{.witness = page.witness, .omits_retired = page.omits_retired, .pages = page.pages};
  for (const auto& [index, rows] : assembly.pages) {
    std::ranges::copy_if(rows, std::back_inserter(vector.rows), Streams::valid, &VectorRow::applied);
  }
  assemblies_.erase(from);
  ++context_->metrics.vectors_fetched;
  return vector;
}

}  // namespace tallycast
