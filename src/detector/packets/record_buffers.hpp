// The replica's side of the program in the kernel: it reads the records of each CPU, and gives the rules for dropping.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "detector/kernel/layout.hpp"
#include "detector/packets/drop_table.hpp"
#include "detector/packets/kernel_hook.hpp"
#include "detector/packets/tap.hpp"

struct ring_buffer;

namespace tallycast::detector {

class RecordBuffers final : public Tap {
 public:
  /// For an interface with Ethernet's headers. Throws Error as attach_program() does.
  RecordBuffers(std::uint32_t index, Tunnel tunnel, Hook hook);

  void begin_pass() override;
  bool next(Arrival& arrival) override;
  [[nodiscard]] std::uint64_t new_drops() override;
  [[nodiscard]] std::vector<int> descriptors() const override { return {bell_.fd()}; }
  [[nodiscard]] bool is_at_rest() const override { return empty_passes_ > 1; }

  /// These two are for one thread at a time, while another may read.
  [[nodiscard]] bool is_attached() const { return hook_->is_attached(); }
  /// Returns how many rules found no room.
  std::size_t drop(const DropTable& table);

 private:
  /// An array that both sides have mapped.
  template <typename Element>
  class Shared {
   public:
    Shared(const char* name, std::size_t size);
    Shared(const Shared&) = delete;
    Shared& operator=(const Shared&) = delete;
    Shared(Shared&&) = delete;
    Shared& operator=(Shared&&) = delete;
    ~Shared();

    Descriptor map;
    std::span<Element> all;
  };
  /// A place in one CPU's chain of blocks.
  struct Mark {
    std::uint32_t block = 0;
    std::uint32_t offset = 0;
    friend bool operator==(const Mark&, const Mark&) = default;
  };
  struct Cursor {
    Mark at;
    /// Of this pass.
    Mark end;
  };
  struct CloseBell {
    void operator()(ring_buffer* reader) const;
  };

  [[nodiscard]] Bytes held() const override { return held_; }
  void watch(HeaderPlace place) override;
  [[nodiscard]] kernel::Control& control() const { return control_.all.front(); }
  void give_back(std::uint32_t block);
  /// Finds the next records of this pass that lie together. False if there are none.
  bool find_run();

  std::vector<Cursor> cursors_;
  Shared<kernel::Control> control_;
  Shared<kernel::Lane> lanes_;
  Shared<kernel::Block> blocks_;
  Shared<kernel::Table> tables_;
  Descriptor bell_;
  std::unique_ptr<ring_buffer, CloseBell> bell_reader_;
  /// How many blocks have been put in the pool.
  std::uint64_t given_ = 0;
  std::uint64_t lost_ = 0;
  /// The lane that this pass has reached, and the records that are left of its run.
  std::size_t reading_ = 0;
  Bytes run_;
  Bytes held_;
  unsigned empty_passes_ = 0;
  /// This process's CLOCK_MONOTONIC is so far ahead of the kernel's, and the wall clock so far ahead of that.
  Duration own_lead_;
  Duration wall_lead_{};
  std::unique_ptr<KernelHook> hook_;
};

}  // namespace tallycast::detector
