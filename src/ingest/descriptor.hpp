// An owned file descriptor.
#pragma once

#include <unistd.h>

namespace tallycast::ingest {

class Descriptor {
 public:
  /// Takes what open() or socket() returned, a failure too.
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  Descriptor(Descriptor&&) = delete;
  Descriptor& operator=(Descriptor&&) = delete;
  ~Descriptor() {
    if (valid()) {
      ::close(number_);
    }
  }

  [[nodiscard]] bool valid() const { return number_ >= 0; }
  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

}  // namespace tallycast::ingest
