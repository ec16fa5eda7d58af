#include "bench/run/member.hpp"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "bench/judge/batches.hpp"
#include "bench/node/process.hpp"
#include "bench/run/plan.hpp"

namespace tallycast::bench {
namespace {

std::string tail_of(const std::filesystem::path& file) {
  constexpr std::streamoff kShown = 1500;
  std::ifstream in(file, std::ios::ate);
  in.seekg(std::max<std::streamoff>(0, in.tellg() - kShown));
  return {std::istreambuf_iterator<char>(in), {}};
}

/// Returns false if a log was too small for it. The process may still run, so updates come before their feeds.
bool copy_record(Record& record, LifeEvidence& life) {
  bool whole = true;
  const auto copy = [&](auto& log, auto& list) {
    const auto items = log.items();
    list.assign(items.begin(), items.end());
    whole &= !log.overflowed();
  };
  life.drained = record.drained();
  for (std::size_t shard = 0; shard < life.streams.size(); ++shard) {
    StreamRecord& from = record.streams.at(shard);
    Stream& stream = life.streams[shard];
    copy(from.updates, stream.updates);
    stream.life = from.life;
    stream.first_number = from.first_number;
  }
  copy(record.feeds, life.feeds);
  for (std::size_t shard = 0; shard < life.streams.size(); ++shard) {
    life.streams[shard].holds = holds_of(life, shard);
  }
  copy(record.samples, life.samples);
  copy(record.sightings, life.sightings);
  copy(record.latecomers, life.latecomers);
  copy(record.reads, life.reads);
  copy(record.local_reads, life.local_reads);
  copy(record.flags, life.flags);
  copy(record.admissions, life.admissions);
  copy(record.served, life.served);
  copy(record.positions, life.positions);
  copy(record.timely_positions, life.timely_positions);
  life.deliveries = record.deliveries;
  life.long_haul_bytes = record.long_haul_bytes;
  life.last_change = record.last_change;
  life.last_publish = record.last_publish;
  life.usage = record.usage;
  life.complaints = record.complaints.str();
  std::istringstream names(record.metric_names.str());
  for (std::string name; names >> name;) {
    const std::uint64_t value = record.metrics.at(life.metrics.size());
    life.metrics[name] = value;
  }
  return whole;
}

void copy_journal(const MemoryFile& journal, std::size_t shard, Stream& stream) {
  std::size_t settled = stream.updates.size();
  while (settled > 0 && (!stream.updates[settled - 1].complete || stream.updates[settled - 1].saved == kNever)) {
    --settled;
  }
  stream.last_entries.resize(stream.entries_before(stream.updates.size()) - stream.entries_before(settled));
  journal.read(journal_offset(shard, stream.entries_before(settled)), std::span(stream.last_entries));
}

}  // namespace

Member::Member(NodeId node, Stage& stage) : node_(node), stage_(&stage), folder_(stage.folder / folder_name(node)) {}

bool Member::live() { return life_ && !faulted() && !life_->child->wait() && !stage_->atlas.is_stranded(node_); }

bool Member::subscribes() const {
  return node_.role == Role::kReplica &&
         subscription_of(stage_->brief->scenario.cluster, node_.id) != Subscription::kNone;
}

std::filesystem::path Member::log_path() const { return stage_->folder / (folder_name(node_) + ".log"); }

bool Member::may_be_cut_short() const {
  return node_.role == Role::kReplica && std::ranges::any_of(stage_->brief->faults, [&](const Fault& fault) {
           const bool strikes_it = std::ranges::find(fault.nodes, node_) != fault.nodes.end();
           return (fault.harm == Harm::kKill && strikes_it && fault.end.value_or(kNever) > stage_->now()) || !fault.end;
         });
}

void Member::start() {
  folder_.wait();
  life_ = std::make_unique<Process>();
  life_->born = stage_->now();
  Orders& orders = record().orders;
  orders.node = node_;
  orders.seed = stage_->brief->scenario.seed;
  orders.length = stage_->brief->scenario.length;
  orders.cluster = stage_->brief->scenario.cluster;
  orders.probes = stage_->brief->probes;
  orders.tape_path.append(tape_.path());
  orders.truth_path.append(stage_->truth.path());
  if (may_be_cut_short()) {
    orders.journal_path.append(life_->journal.emplace().path());
  }
  give_orders();
  // This name finds the running program even if its file has been replaced since.
  life_->child.emplace(std::vector<std::string>{"/proc/self/exe", "bench", std::string(kNodeArgument), stage_->folder,
                                                life_->file.path()},
                       log_path());
  if (under(Harm::kPause)) {
    life_->child->signal(SIGSTOP);
  }
}

void Member::give_orders() {
  if (!life_) {
    return;
  }
  Orders& orders = record().orders;
  std::ranges::copy(stage_->publisher_starts, orders.publisher_starts.begin());
  orders.latest_start = stage_->publisher_starts.empty() ? Time{} : std::ranges::max(stage_->publisher_starts);
  orders.start = stage_->start;
  orders.deaf = silenced_ || under(Harm::kIsolate) || under(Harm::kDeafen);
  orders.mute = silenced_ || under(Harm::kIsolate) || under(Harm::kMute);
  orders.throttle = throttles_.empty() ? 0 : *throttles_.begin();
  if (life_->child) {
    life_->child->signal(kOrdersSignal);
  }
}

void Member::silence() {
  if (life_) {
    silenced_ = true;
    give_orders();
  }
}

void Member::ask(Task task) {
  record().orders.task = task;
  give_orders();
}

void Member::strike(const Fault& fault) {
  const Harm harm = fault.harm;
  // Each node has the times of the cuts.
  if (harm == Harm::kCut) {
    return;
  }
  if (harm == Harm::kThrottle) {
    throttles_.insert(fault.datagrams_per_s);
    give_orders();
    return;
  }
  if (!faulted()) {
    spell_ = stage_->evidence.spells.size();
    stage_->evidence.spells.push_back({.node = node_, .begin = stage_->now(), .only_deaf = true});
  }
  stage_->evidence.spells[spell_].only_deaf &= harm == Harm::kDeafen;
  stage_->evidence.spells[spell_].killed |= harm == Harm::kKill;
  ++harms_.at(raw(harm));
  if (!life_) {
    return;
  }
  if (harm == Harm::kKill) {
    note_crash();
    life_->died = stage_->now();
    finish();
  } else if (harm == Harm::kPause) {
    life_->child->signal(SIGSTOP);
  } else {
    give_orders();
  }
}

void Member::lift(const Fault& fault) {
  if (fault.harm == Harm::kCut) {
    if (life_ && !faulted()) {
      record().orders.healed = stage_->now();
      give_orders();
    }
    return;
  }
  if (fault.harm == Harm::kThrottle) {
    throttles_.erase(throttles_.find(fault.datagrams_per_s));
    give_orders();
    return;
  }
  --harms_.at(raw(fault.harm));
  if (under(Harm::kKill)) {
    return;
  }
  if (!life_) {
    folder_.wait();
  }
  if (!faulted()) {
    stage_->evidence.spells[spell_].healed = stage_->now();
  }
  if (!life_) {
    start();
    return;
  }
  if (!faulted()) {
    record().orders.healed = stage_->now();
  }
  give_orders();
  if (!under(Harm::kPause)) {
    life_->child->signal(SIGCONT);
  }
}

bool Member::serving() {
  const std::span<const Duration> served = record().served.items();
  const Duration healed = record().orders.healed;
  return !served.empty() && (healed == Duration{} || served.back() >= healed);
}

std::optional<std::string> Member::crash() {
  const std::optional<int> status = life_ && life_->died == kNever ? life_->child->wait() : std::nullopt;
  if (!status) {
    return std::nullopt;
  }
  return fmt::format("{} ended by itself with status {}: {}", name_of(node_), *status, output());
}

std::string Member::output() const { return tail_of(log_path()); }

void Member::note_crash() {
  if (const std::optional<std::string> cause = crash()) {
    stage_->evidence.problems.push_back(*cause);
    life_->died = stage_->now();
  }
}

void Member::finish() {
  if (life_) {
    life_->child->signal(SIGKILL);
  }
}

void Member::bury() {
  if (life_) {
    life_->child->kill();
    testify();
    life_.reset();
  }
}

void Member::testify() {
  if (!life_) {
    return;
  }
  note_crash();
  RunEvidence& evidence = stage_->evidence;
  LifeEvidence& life = evidence.lives.emplace_back();
  life.node = node_;
  life.born = life_->born;
  life.died = life_->died;
  life.streams.resize(node_.role == Role::kReplica ? stage_->brief->scenario.cluster.shards : 0);
  if (!copy_record(record(), life)) {
    evidence.problems.push_back(fmt::format("{} had more to record than fits; shorten the run", name_of(node_)));
  }
  for (std::size_t shard = 0; life_->journal && shard < life.streams.size(); ++shard) {
    copy_journal(*life_->journal, shard, life.streams[shard]);
  }
  if (const std::string problem = record().problem.str(); !problem.empty()) {
    evidence.problems.push_back(fmt::format("{} {}", name_of(node_), problem));
  }
}

}  // namespace tallycast::bench
