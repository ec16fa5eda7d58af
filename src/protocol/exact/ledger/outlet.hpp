// Where a ledger's saved updates go when another thread keeps its totals.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/exact/ledger/retained.hpp"
#include "protocol/wire/layout.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// The totals of a vector of saved updates, still coded.
struct Recount {
  std::vector<UpdateId> vector;
  /// Blocks, as in an image. The totals are the first less the second.
  Buffer added;
  Buffer removed;

  /// Adding up all that it passes gives the totals. A key may come several times.
  void for_each(const Layout& layout, const std::function<void(std::uint32_t variable, Key, Counts)>& add) const;
};

/// Appends the next piece of what comes before an image's totals, and returns true once that is complete. It may be
/// called on any thread.
using ImageStart = std::function<bool(const Layout& layout, Buffer& image)>;

/// An image that is being made.
class ImageWork {
 public:
  /// Does a few hundred microseconds of work. Returns true when the image is complete.
  virtual bool step() = 0;
  /// How long to leave between two steps.
  [[nodiscard]] virtual Duration pause() const { return std::chrono::microseconds(50); }
  Buffer take() { return std::move(image_); }

  virtual ~ImageWork() = default;

 protected:
  Buffer image_;
};

/// Calls take effect in their order.
class Outlet {
 public:
  virtual void add(Bytes update, const Retained& lender) = 0;
  /// Voids an image that is being made.
  virtual void replace(Recount totals) = 0;
  /// In one of its steps it calls `start`, and puts the totals as they are then behind what that gives.
  virtual std::unique_ptr<ImageWork> begin_image(std::function<ImageStart()> start) = 0;

  virtual ~Outlet() = default;
};

}  // namespace tallycast
