#include "detector/packets/record_buffers.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <utility>

#include "detector/packets/drop_writer.hpp"

namespace tallycast::detector {
namespace {

constexpr const char* kNoMemory = "the kernel refuses memory for its program";
/// The records ahead are in another core's cache, or in none.
constexpr std::size_t kReadAheadBytes = 1024;

template <typename Word>
Word acquire(Word& word) {
  return std::atomic_ref(word).load(std::memory_order_acquire);
}

template <typename Word>
void release(Word& word, std::type_identity_t<Word> value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

std::size_t possible_cpus() {
  const auto cpus = static_cast<std::size_t>(checked_bpf(libbpf_num_possible_cpus(), "the CPUs cannot be counted"));
  checked_bpf(cpus + kernel::kPoolBlocks <= kernel::kMostBlocks ? 0 : -E2BIG, "the host has too many CPUs");
  return cpus;
}

Duration monotonic_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

/// It is zero outside a time namespace.
Duration lead_of_namespace() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  std::int64_t seconds = 0;
  std::int64_t nanoseconds = 0;
  offsets >> clock >> seconds >> nanoseconds;
  return std::chrono::seconds(seconds) + Duration(nanoseconds);
}

/// It changes only when the wall clock is set. So `known` stands unless a reading rules it out.
Duration lead_of_wall_clock(Duration known) {
  for (;;) {
    const Duration before = monotonic_time();
    const Duration wall = std::chrono::system_clock::now().time_since_epoch();
    const Duration after = monotonic_time();
    const Duration lead = std::clamp(known, wall - after, wall - before);
    if (lead == known || after - before < std::chrono::microseconds(50)) {
      return lead;
    }
  }
}

}  // namespace

template <typename Element>
RecordBuffers::Shared<Element>::Shared(const char* name, std::size_t size) {
  static_assert(sizeof(Element) % 8 == 0, "the kernel pads each to that");
  bpf_map_create_opts options{};
  clear_options(options);
  options.map_flags = BPF_F_MMAPABLE;
  map = Descriptor(checked_bpf(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, name, sizeof(__u32), sizeof(Element), static_cast<__u32>(size), &options),
      kNoMemory));
  void* const memory =
      ::mmap(nullptr, size * sizeof(Element), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, map.fd(), 0);
  checked_bpf(memory == MAP_FAILED ? -errno : 0, kNoMemory);
  all = {static_cast<Element*>(memory), size};
}

template <typename Element>
RecordBuffers::Shared<Element>::~Shared() {
  ::munmap(all.data(), all.size_bytes());
}

template class RecordBuffers::Shared<kernel::Control>;
template class RecordBuffers::Shared<kernel::Lane>;
template class RecordBuffers::Shared<kernel::Block>;
template class RecordBuffers::Shared<kernel::Table>;

void RecordBuffers::CloseBell::operator()(ring_buffer* reader) const { ring_buffer__free(reader); }

RecordBuffers::RecordBuffers(std::uint32_t index, Tunnel tunnel, Hook hook)
    : cursors_(possible_cpus()),
      control_("control", 1),
      lanes_("lanes", cursors_.size()),
      blocks_("blocks", cursors_.size() + kernel::kPoolBlocks),
      tables_("tables", 2),
      bell_(checked_bpf(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "bell", 0, 0, ::getpagesize(), nullptr), kNoMemory)),
      bell_reader_(ring_buffer__new(
          bell_.fd(), [](void*, void*, std::size_t) { return 0; }, nullptr, nullptr)),
      own_lead_(lead_of_namespace()) {
  static_assert(snap_bytes_for(Tunnel::kGre) <= kernel::kMostSnapBytes && kMostPlaces + 2 <= kernel::kMostWatched);
  checked_bpf(bell_reader_ ? 0 : -errno, kNoMemory);
  for (std::uint32_t block = 0; block < blocks_.all.size(); ++block) {
    if (block < cursors_.size()) {
      lanes_.all[block].block = cursors_[block].at.block = block;
    } else {
      give_back(block);
    }
  }
  control().snap_bytes = snap_bytes_for(tunnel);
  watch({14, 6});
  if (hook == Hook::kXdp) {
    watch({18, 6});  // Only after XDP does the kernel take a VLAN's tag off.
  }
  hook_ = attach_program(hook, index,
                         {{"control", control_.map.fd()},
                          {"lanes", lanes_.map.fd()},
                          {"blocks", blocks_.map.fd()},
                          {"tables", tables_.map.fd()},
                          {"bell", bell_.fd()}});
}

void RecordBuffers::give_back(std::uint32_t block) {
  blocks_.all[block].used = blocks_.all[block].next = 0;
  release(control().pool[given_ % kernel::kMostBlocks], kernel::pool_slot(given_, block));
  ++given_;
}

void RecordBuffers::watch(HeaderPlace place) {
  const std::span watched(control().watched, control().watched_size);
  const auto is_same = [&](kernel::Watched one) { return HeaderPlace{one.offset, one.version} == place; };
  if (place.offset < control().snap_bytes && watched.size() < kernel::kMostWatched &&
      std::ranges::none_of(watched, is_same)) {
    control().watched[watched.size()] = {static_cast<__u8>(place.offset), static_cast<__u8>(place.version)};
    release(control().watched_size, control().watched_size + 1);
  }
}

// The bell stays readable while frames come, so the kernel rings it only after a lull.
void RecordBuffers::begin_pass() {
  bool is_empty = run_.empty();
  for (std::size_t lane = 0; lane < cursors_.size(); ++lane) {
    const std::uint32_t block = acquire(lanes_.all[lane].block);
    cursors_[lane].end = {block, acquire(blocks_.all[block].used)};
    is_empty = is_empty && cursors_[lane].end == cursors_[lane].at;
  }
  reading_ = 0;
  wall_lead_ = lead_of_wall_clock(wall_lead_);
  empty_passes_ = is_empty ? std::min(empty_passes_ + 1, 2U) : 0;
  if (!is_empty) {
    return;
  }
  ring_buffer__consume(bell_reader_.get());
  if (acquire(control().is_asleep) == 0) {
    release(control().is_asleep, 1);
    // A frame that has just come may have rung no bell, so one more pass is due.
    empty_passes_ = 1;
  }
}

bool RecordBuffers::find_run() {
  while (reading_ < cursors_.size()) {
    auto& [at, end] = cursors_[reading_];
    kernel::Block& block = blocks_.all[at.block];
    if (const std::uint32_t used = at.block == end.block ? end.offset : acquire(block.used); at.offset < used) {
      run_ = Bytes(block.records).first(used).subspan(std::exchange(at.offset, used));
      return true;
    }
    if (at.block == end.block) {
      ++reading_;
    } else {
      give_back(std::exchange(at, {acquire(block.next) - 1, 0}).block);
    }
  }
  return false;
}

bool RecordBuffers::next(Arrival& arrival) {
  if (run_.empty() && !find_run()) {
    return false;
  }
  __builtin_prefetch(&run_[std::min(kReadAheadBytes, run_.size() - 1)]);
  const auto record = load_big_endian<kernel::Record>(run_, 0);
  arrival.frame = held_ = run_.subspan(sizeof record, record.captured_bytes);
  run_ = run_.subspan(kernel::size_of_record(record.captured_bytes));
  const bool is_wall = (record.flags & kernel::kOfWallClock) != 0;
  arrival.timestamp = Duration(record.stamp) + (is_wall ? Duration{} : own_lead_ + wall_lead_);
  arrival.wire_bytes = record.wire_bytes;
  arrival.link = Link::kEthernet;
  arrival.merger.reset();
  if (record.segment_bytes != 0) [[unlikely]] {
    arrival.merger = {.protocol = std::nullopt, .segment_bytes = record.segment_bytes, .segments = record.segments};
  }
  arrival.picked_from = (record.flags & kernel::kIsThinned) != 0 ? kernel::kThinning : 1;
  arrival.rule.reset();
  if ((record.flags & kernel::kIsPoliced) != 0) {
    arrival.rule = record.rule;
  }
  return true;
}

std::uint64_t RecordBuffers::new_drops() {
  std::uint64_t lost = 0;
  for (kernel::Lane& lane : lanes_.all) {
    lost += acquire(lane.lost);
  }
  return lost - std::exchange(lost_, lost);
}

std::size_t RecordBuffers::drop(const DropTable& table) {
  // A pause from here on only shortens the table's life.
  const Duration now = monotonic_time() - own_lead_;
  const Duration life = std::min(std::max(table.expires, Time{}) - Clock::now(), DropTable::kLongestLife);
  if (table.rules.empty() || life <= Duration{}) {
    release(control().drops_until, 0);
    return 0;
  }
  const std::uint32_t edition = control().edition + 1;
  const std::size_t left_out = write_drop_table(table, tables_.all[edition % 2]);
  release(control().edition, edition);
  release(control().drops_until, (now + life).count());
  return left_out;
}

}  // namespace tallycast::detector
