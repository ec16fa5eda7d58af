#include "protocol/exact/sums/peer_totals.hpp"

#include <algorithm>
#include <utility>

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

/// It begins again if the totals change, which they seldom do while anyone needs it.
class RolledImage final : public ImageWork {
 public:
  RolledImage(const Segments& segments, RolledTotals& totals) : segments_(&segments), totals_(&totals) {}

  bool step() override {
    // A growth renumbers the segments.
    if (const std::pair state{totals_->vector().height(), segments_->keys()}; std::exchange(state_, state) != state) {
      std::vector<StreamRow> rows;
      for (const UpdateId& position : totals_->vector().positions()) {
        rows.push_back({{position}, position.number});
      }
      image_ = serialize(rows);
      next_ = 0;
    }
    const Segment& segment = segments_->all()[next_];
    if (totals_->takes(next_)) {
      append_totals(image_, segment.variable, Key{segment.first_key}, totals_->read(next_));
    }
    return ++next_ == segments_->all().size();
  }

 private:
  const Segments* segments_;
  RolledTotals* totals_;
  std::optional<std::pair<std::uint64_t, std::uint32_t>> state_;
  std::size_t next_ = 0;
};

/// A variable's last segment stands for all that a growth adds.
Scope scope_of(const Layout& layout, const Segments& segments, const RolledTotals& totals) {
  Scope scope;
  for (std::size_t index = 0; index < segments.all().size(); ++index) {
    if (const Segment& segment = segments.all()[index]; totals.takes(index)) {
      const std::uint32_t end = segment.first_key + segment.keys;
      const std::uint32_t reach = layout.reach_of(layout.catch_all(segment.variable)).end;
      scope.add({segment.variable, segment.first_key, segments.holds(segment.variable, Key{end}) ? end : reach});
    }
  }
  for (std::uint32_t variable = 0; variable < kMaxVariables; ++variable) {
    if (totals.added[variable]) {
      scope.add({variable, 0, layout.reach_of(layout.catch_all(variable)).end});
    }
  }
  return totals.takes_all() ? Scope{} : scope;
}

/// Sorts it, and leaves out the lives of which it has nothing.
void tidy(std::vector<UpdateId>& vector, const Tuning& tuning) {
  std::erase_if(vector, [&tuning](const UpdateId& position) { return position.number <= tuning.counters_start; });
  std::ranges::sort(vector);
}

/// Whether `vector`, which is sorted, has all of `other`.
bool covers(const std::vector<UpdateId>& vector, const std::vector<UpdateId>& other) {
  return std::ranges::all_of(other, [&vector](const UpdateId& position) {
    const auto found = std::ranges::lower_bound(vector, position);
    return found != vector.end() && found->publisher == position.publisher && found->life == position.life;
  });
}

}  // namespace

PeerTotals::PeerTotals(Context& context, const PathTimes& path, const Segments& segments, RolledTotals& totals,
                       std::function<void(Time)> on_replaced)
    : context_(&context),
      path_(&path),
      totals_(&totals),
      on_replaced_(std::move(on_replaced)),
      server_(
          context, [&segments, &totals] { return std::make_unique<RolledImage>(segments, totals); },
          scope_of(context.layout, segments, totals)),
      client_(context, [&path] { return path; }, peers_, scope_of(context.layout, segments, totals)) {}

void PeerTotals::receive(NodeId from, const Frame& frame, bool has_caught_up, Time now) {
  const bool serves = has_caught_up && (totals_->takes_all() || peers_.lists_topics(from));
  if (frame.kind() == Kind::kVectorRequest && serves) {
    context_->with<VectorRequest>(frame, [&](const VectorRequest& request) {
      vectors_.serve(from, request, totals_->vector().positions(), now);
    });
  } else if (frame.kind() == Kind::kSnapshotRequest && serves) {
    context_->with<SnapshotRequest>(frame, [&](const SnapshotRequest& request) { server_.serve(from, request, now); });
  } else if (frame.kind() == Kind::kVectorPage && role_of(from) == Role::kReplica) {
    context_->with<VectorPage>(frame, [&](const VectorPage& page) {
      if (const std::optional<PeerVector> vector = vectors_.on_page(from, page)) {
        on_vector(from, *vector, now);
      }
    });
  } else if (frame.kind() == Kind::kSummed && role_of(from) == Role::kWitness) {
    context_->with<Summed>(frame, [&](const Summed& summed) { on_summed(from, summed.marks); });
  } else if (frame.kind() == Kind::kSnapshotWait) {
    context_->with<SnapshotWait>(frame, [&](const SnapshotWait& wait) { client_.on_wait(from, wait, now); });
  } else if (frame.kind() == Kind::kSnapshotPage) {
    context_->with<SnapshotPage>(frame, [&](const SnapshotPage& page) {
      if (const std::optional<Buffer> image = client_.on_page(from, page, now)) {
        on_image(*image, now);
      }
    });
  }
}

bool PeerTotals::is_further(const std::vector<UpdateId>& vector) const {
  const std::vector<UpdateId> own = totals_->vector().positions();
  return covers(vector, own) && vector != own;
}

void PeerTotals::on_vector(NodeId from, const PeerVector& vector, Time now) {
  std::vector<UpdateId> summed;
  summed.reserve(vector.rows.size());
  for (const VectorRow& row : vector.rows) {
    summed.push_back({row.applied.publisher, row.applied.life, row.on_disk});
  }
  tidy(summed, context_->cluster.tuning);
  if (is_further(summed)) {
    source_ = from;
    source_at_ = now;
  }
}

void PeerTotals::on_image(Bytes image, Time now) {
  source_at_ = kLongAgo;
  std::optional<Recount> totals = saved_part(context_->layout, image);
  if (totals) {
    tidy(totals->vector, context_->cluster.tuning);
  }
  if (!totals || !is_further(totals->vector)) {
    ++context_->metrics.snapshots_refused;
    return;
  }
  totals_->replace(context_->layout, *totals);
  client_.on_installed();
  ++context_->metrics.snapshots_installed;
  on_replaced_(now);
}

void PeerTotals::on_summed(NodeId witness, std::vector<Mark> marks) {
  const SavedVector& own = totals_->vector();
  std::erase_if(marks, [&own](const Mark& mark) { return own.number_of(mark) <= mark.number; });
  for (Mark& mark : marks) {
    mark.number = own.number_of(mark);
  }
  vectors_.tell_summed(witness, std::move(marks));
}

void PeerTotals::ask_peers() {
  // Those that take updates have the most, and may be few.
  if (const NodeId taker = peers_.replica(); role_of(taker) == Role::kReplica) {
    vectors_.request(taker);
  }
  for (const NodeId peer : peers_.last_resorts()) {
    vectors_.request(peer);
  }
}

Time PeerTotals::poll(bool lacks_witnesses, Time now) {
  const Duration interval = std::max(sums::kComparison, path_->timeout);
  if (lacks_witnesses && now - asked_at_ >= interval) {
    asked_at_ = now;
    ask_peers();
  }
  const bool wants_image = lacks_witnesses && now - source_at_ < sums::kStalled + (2 * interval);
  return std::min(
      {lacks_witnesses ? asked_at_ + interval : kNever, client_.poll(wants_image, now, source_), server_.poll(now)});
}

}  // namespace tallycast
