// Frames from a live interface.
#include <fmt/format.h>

#include <utility>

#include "detector/ingest/capture.hpp"
#include "detector/ingest/source.hpp"

namespace tallycast::ingest {
namespace {

/// More than the kernel's ring holds, so no backlog outlasts a pull. It stops a flood from holding the thread.
constexpr unsigned kMaxFramesPerPull = 200'000;

class InterfaceSource final : public Source {
 public:
  explicit InterfaceSource(const std::string& name) : name_(name), capture_(Capture::of_interface(name)) {}

  void pull(Time /*now*/, Tally& tally) override {
    const bool is_backlog = !std::exchange(started_, true);
    for (unsigned taken = 0; taken < kMaxFramesPerPull; ++taken) {
      const std::optional<Frame> frame = capture_.next();
      if (!frame) {
        break;
      }
      if (is_backlog) {
        ++tally.counters().skipped;
      } else {
        tally.count(frame->packet);
      }
    }
    (is_backlog ? tally.counters().skipped : tally.counters().dropped) += capture_.new_drops();
    tally.flush();
  }

  [[nodiscard]] std::string problem() const override {
    if (capture_.error().empty()) {
      return {};
    }
    return fmt::format("Capture on {} has stopped: {}. Restart the replica once the interface is back.", name_,
                       capture_.error());
  }

 private:
  std::string name_;
  Capture capture_;
  bool started_ = false;
};

}  // namespace

std::unique_ptr<Source> open_interface(const std::string& name) { return std::make_unique<InterfaceSource>(name); }

}  // namespace tallycast::ingest
