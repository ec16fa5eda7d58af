// Sending one large train to many ports, with one copy of its bytes.
#pragma once

#include <array>
#include <memory>

#include "runtime/net/udp.hpp"

namespace tallycast {

/// The kernel would clear and fill fresh pages for each port. Here the train lies in a pipe, and each send refers to
/// its pages. So a backlog at many receivers on this host takes no more memory than at one. For one thread.
class SharedTrain {
 public:
  /// Smaller trains, or fewer ports, are not worth the further system calls.
  static constexpr std::size_t kLeastBytes = 24'000;
  static constexpr std::size_t kLeastPorts = 8;

  /// `sender` is one of Socket::open_sender, and never blocks from now on. Both must outlive it.
  SharedTrain(const Socket& socket, const Descriptor& sender);

  /// The train must stay valid until the next call. Returns false if it cannot be shared.
  bool load(const Train& train);
  /// Returns false if nothing has been sent. The caller should then send a copy, which also tells why.
  bool send(NodeId to);

 private:
  struct Pipe {
    Pipe() : Pipe(open()) {}
    explicit Pipe(std::array<int, 2> ends);
    static std::array<int, 2> open();
    Descriptor out;
    Descriptor in;
  };
  /// The first has the train, and the second passes on a reference for one send.
  struct Pipes {
    Pipe source;
    Pipe passage;
  };

  /// Returns false.
  bool fail();

  const Socket* socket_;
  int fd_;
  const Train* train_ = nullptr;
  /// Made anew after any failure, which may leave bytes in them.
  std::unique_ptr<Pipes> pipes_;
  std::size_t loaded_ = 0;
  /// After a failure, so many trains are copied before it tries again.
  unsigned pause_ = 0;
  Buffer discarded_;
};

}  // namespace tallycast
