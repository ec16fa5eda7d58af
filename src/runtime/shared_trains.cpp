#include "runtime/shared_trains.hpp"

#include <netinet/udp.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/utsname.h>

#include <cstring>

namespace tallycast {
namespace {

/// Sharing takes a file and a second system call for each port, which smaller sends do not earn back.
constexpr std::size_t kLeastPorts = 16;
constexpr std::size_t kLeastBytes = 16'384;
/// Each train starts on a page, so that the kernel takes it in one piece.
constexpr off_t kSlotBytes = 65'536;

/// Linux has passed a file's pages to a UDP socket as part of an ordinary send since 6.5.
bool kernel_can_share() {
  static const bool can = [] {
    utsname system{};
    return uname(&system) == 0 && strverscmp(std::data(system.release), "6.5") >= 0;
  }();
  return can;
}

}  // namespace

SharedTrains::SharedTrains(const Fanout& fanout) {
  if (fanout.ports->size() < kLeastPorts || !kernel_can_share()) {
    return;
  }
  for (const Train& train : fanout.trains) {
    const off_t offset = std::ssize(offsets_) * kSlotBytes;
    const bool pays = train.bytes.size() >= kLeastBytes && train.bytes.size() > train.segment;
    if (pays && file_.fd() < 0) {
      file_ = Descriptor(memfd_create("trains", MFD_CLOEXEC));
    }
    const bool shared =
        pays && pwrite(file_.fd(), train.bytes.data(), train.bytes.size(), offset) == std::ssize(train.bytes);
    offsets_.push_back(shared ? offset : -1);
  }
}

bool SharedTrains::send(const Descriptor& socket, const sockaddr_in& to, const Train& train, std::size_t nth) const {
  // An empty first part names the receiver and the size of the datagrams, and the file's pages complete the train.
  SegmentNote note = segment_note(train.segment);
  sockaddr_in address = to;
  const msghdr first{.msg_name = &address,
                     .msg_namelen = sizeof address,
                     .msg_control = note.bytes.data(),
                     .msg_controllen = note.bytes.size()};
  if (sendmsg(socket.fd(), &first, MSG_MORE) < 0) {
    return false;
  }
  off_t offset = offsets_.at(nth);
  if (sendfile(socket.fd(), file_.fd(), &offset, train.bytes.size()) == std::ssize(train.bytes)) {
    return true;
  }
  // Whatever is still pending must leave now, or the next port's train would be appended to it.
  const int corked = 0;
  setsockopt(socket.fd(), SOL_UDP, UDP_CORK, &corked, sizeof corked);
  return false;
}

}  // namespace tallycast
