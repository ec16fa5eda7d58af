#include "runtime/net/shared_train.hpp"

#include <fcntl.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "runtime/net/interposer.hpp"

namespace tallycast {
namespace {

constexpr unsigned kTrainsAfterFailure = 1000;

bool is_whole(ssize_t moved, std::size_t bytes) { return std::cmp_equal(moved, bytes); }

}  // namespace

SharedTrain::Pipe::Pipe(std::array<int, 2> ends) : out(ends[0]), in(ends[1]) {}

std::array<int, 2> SharedTrain::Pipe::open() {
  std::array ends{-1, -1};
  return pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0 ? ends : std::array{-1, -1};
}

SharedTrain::SharedTrain(const Socket& socket, const Descriptor& sender)
    : socket_(&socket), fd_(sender.fd()), discarded_(Inbox::kLargestTrain) {
  checked(fcntl(fd_, F_SETFL, O_NONBLOCK), "cannot set a socket option");
}

bool SharedTrain::fail() {
  pipes_.reset();
  loaded_ = 0;
  pause_ = kTrainsAfterFailure;
  return false;
}

bool SharedTrain::load(const Train& train) {
  const Interposer* const between = socket_->interposer();
  if (pause_ > 0 || (between != nullptr && between->impairs_sending())) {
    pause_ -= pause_ > 0 ? 1 : 0;
    return false;
  }
  if (!pipes_) {
    pipes_ = std::make_unique<Pipes>();
  }
  // The kernel uses a pipe's page again only when no send refers to it.
  const Pipe& source = pipes_->source;
  if ((loaded_ > 0 && !is_whole(read(source.out.fd(), discarded_.data(), loaded_), loaded_)) ||
      !is_whole(write(source.in.fd(), train.bytes.data(), train.bytes.size()), train.bytes.size())) {
    return fail();
  }
  train_ = &train;
  loaded_ = train.bytes.size();
  return true;
}

bool SharedTrain::send(NodeId to) {
  if (!pipes_) {
    return false;
  }
  sockaddr_in address = socket_->address_for(to, train_->bytes);
  if (address.sin_family == 0) {
    return false;
  }
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint16_t))> control{};
  const cmsghdr header{CMSG_LEN(sizeof(std::uint16_t)), SOL_UDP, UDP_SEGMENT};
  std::memcpy(control.data(), &header, sizeof header);
  store<2>(&control[CMSG_LEN(0)], train_->segment);
  const msghdr message{&address, sizeof address, nullptr, 0, control.data(), control.size()};
  const auto& [source, passage] = *pipes_;
  // An empty message names the port, and waits in the socket for its bytes.
  if (!is_whole(tee(source.out.fd(), passage.in.fd(), loaded_, SPLICE_F_NONBLOCK), loaded_) ||
      sendmsg(fd_, &message, MSG_MORE) != 0) {
    return fail();
  }
  if (!is_whole(splice(passage.out.fd(), nullptr, fd_, nullptr, loaded_, SPLICE_F_NONBLOCK), loaded_)) {
    // Whatever still waits there must not be joined to the next message.
    const int off = 0;
    setsockopt(fd_, SOL_UDP, UDP_CORK, &off, sizeof off);
    return fail();
  }
  socket_->datagrams_sent() += train_->datagrams();
  return true;
}

}  // namespace tallycast
