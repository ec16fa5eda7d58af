// Small helpers for the files that actions write to.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <string_view>

namespace tallycast::act {

/// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  Descriptor(Descriptor&&) = delete;
  Descriptor& operator=(Descriptor&&) = delete;
  ~Descriptor() {
    if (number_ >= 0) {
      ::close(number_);
    }
  }

  [[nodiscard]] int number() const { return number_; }

 private:
  int number_;
};

/// Throws Error as "`what`: " and the text for `code`, an errno value.
[[noreturn]] void fail(std::string_view what, int code);

/// Both open the file for this text alone, so that it can be rotated or its reader restarted. They write it in
/// one piece, never wait for a reader, and throw Error with the cause. The calling thread must block SIGPIPE.
void append_to_file(const std::filesystem::path& file, std::string_view text);
void send_to_pipe(const std::filesystem::path& pipe, std::string_view text);

}  // namespace tallycast::act
