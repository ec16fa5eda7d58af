#include "detector/packets/kernel_hook.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <linux/if_link.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <xdp/libxdp.h>

#include <algorithm>
#include <mutex>
#include <string_view>
#include <vector>

#include "detector/kernel/object.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {
namespace {

constexpr const char* kXdpProgram = "tallycast_xdp";
constexpr const char* kTcProgram = "tallycast_tc";

template <auto kFree>
struct FreeBy {
  void operator()(auto* held) const { kFree(held); }
};
using BpfObject = std::unique_ptr<bpf_object, FreeBy<bpf_object__close>>;
using XdpPrograms = std::unique_ptr<xdp_multiprog, FreeBy<xdp_multiprog__close>>;

/// They would write to the standard error what is reported anyway.
void silence_libraries() {
  static std::once_flag once;
  std::call_once(once, [] {
    libbpf_set_print(nullptr);
    libxdp_set_print(nullptr);
  });
}

/// Only that program of it will be loaded.
BpfObject open_object(std::string_view name, const KernelMaps& maps) {
  BpfObject object(bpf_object__open_mem(kernel::object().data(), kernel::object().size(), nullptr));
  checked_bpf(object ? 0 : -errno, "its program cannot be read");
  for (const char* one : {kXdpProgram, kTcProgram}) {
    bpf_program__set_autoload(bpf_object__find_program_by_name(object.get(), one), one == name);
  }
  for (const auto& [map, descriptor] : maps) {
    checked_bpf(bpf_map__reuse_fd(bpf_object__find_map_by_name(object.get(), map.c_str()), descriptor),
                "its program cannot be given its memory");
  }
  return object;
}

/// Whoever has put a program in that place holds the name for as long as it lives. It is closed if another does.
Descriptor hold_place(std::uint32_t index, std::string_view kind, std::uint32_t number) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to_n(&name.sun_path[1], sizeof name.sun_path - 1, "tallycast/hook/{}/{}/{}", index, kind, number);
  Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool is_held =
      socket.fd() >= 0 && ::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
  return is_held ? std::move(socket) : Descriptor();
}

class TcLink final : public KernelHook {
 public:
  explicit TcLink(Descriptor link) : link_(std::move(link)) {}

  /// It is closed if the kernel has no such links.
  static Descriptor open(std::uint32_t index, int program) {
    // Debian 12's headers lack BPF_TCX_INGRESS and BPF_F_BEFORE.
    constexpr std::uint32_t kIngress = 46;
    constexpr std::uint32_t kFirst = 1U << 3U;
    bpf_link_create_opts options{};
    clear_options(options);
    options.flags = kFirst;
    return Descriptor(
        bpf_link_create(program, static_cast<int>(index), static_cast<bpf_attach_type>(kIngress), &options));
  }

  [[nodiscard]] bool is_attached() const override {
    bpf_link_info info{};
    std::uint32_t size = sizeof info;
    // Both kinds of link begin with their interface.
    return bpf_obj_get_info_by_fd(link_.fd(), &info, &size) != 0 || info.xdp.ifindex != 0;
  }

 private:
  Descriptor link_;
};

class TcFilter final : public KernelHook {
 public:
  TcFilter(std::uint32_t index, int program) {
    clear_options(hook_);
    hook_.ifindex = static_cast<int>(index);
    hook_.attach_point = BPF_TC_INGRESS;
    if (const int made = bpf_tc_hook_create(&hook_); made != -EEXIST) {
      checked_bpf(made, "the kernel refuses it tc's hook");
    }
    for (std::uint32_t handle = kFirstHandle; handle < kFirstHandle + kHandles; ++handle) {
      if (Descriptor place = hold_place(index, "tc", handle); place.fd() >= 0) {
        handle_ = handle;
        place_ = std::move(place);
        remove();
      }
    }
    bpf_tc_opts filter{};
    name_own(filter);
    filter.prog_fd = program;
    checked_bpf(handle_ == 0 ? -EBUSY : bpf_tc_attach(&hook_, &filter),
                "the kernel refuses it a tc filter of priority 1");
  }
  TcFilter(const TcFilter&) = delete;
  TcFilter& operator=(const TcFilter&) = delete;
  TcFilter(TcFilter&&) = delete;
  TcFilter& operator=(TcFilter&&) = delete;
  ~TcFilter() override { remove(); }

  [[nodiscard]] bool is_attached() const override {
    bpf_tc_opts filter{};
    name_own(filter);
    const int found = bpf_tc_query(&hook_, &filter);
    return found != -ENOENT && found != -EINVAL;
  }

 private:
  static constexpr std::uint32_t kFirstHandle = 0x7A11'0000;
  /// So many replicas can capture one interface.
  static constexpr std::uint32_t kHandles = 8;

  void name_own(bpf_tc_opts& filter) const {
    clear_options(filter);
    filter.handle = handle_;
    filter.priority = 1;
  }
  void remove() const {
    bpf_tc_opts filter{};
    name_own(filter);
    bpf_tc_detach(&hook_, &filter);
  }

  bpf_tc_hook hook_{};
  std::uint32_t handle_ = 0;
  Descriptor place_;
};

/// Null if there are none, or this process may not see them.
XdpPrograms xdp_programs_of(std::uint32_t index) {
  xdp_multiprog* const programs = xdp_multiprog__get_from_ifindex(static_cast<int>(index));
  return XdpPrograms(libxdp_get_error(programs) == 0 ? programs : nullptr);
}

std::vector<xdp_program*> members_of(const XdpPrograms& programs) {
  std::vector<xdp_program*> members;
  xdp_program* next = nullptr;
  if (programs) {
    next = xdp_multiprog__is_legacy(programs.get()) ? xdp_multiprog__main_prog(programs.get())
                                                    : xdp_multiprog__next_prog(nullptr, programs.get());
  }
  for (; next != nullptr && libxdp_get_error(next) == 0; next = xdp_multiprog__next_prog(next, programs.get())) {
    members.push_back(next);
  }
  return members;
}

void remove_xdp_program(std::uint32_t index, const XdpPrograms& programs, xdp_program* program) {
  if (xdp_multiprog__is_legacy(programs.get())) {
    xdp_multiprog__detach(programs.get());
  } else {
    xdp_program__detach(program, static_cast<int>(index), xdp_multiprog__attach_mode(programs.get()), 0);
  }
}

class XdpHook final : public KernelHook {
 public:
  XdpHook(std::uint32_t index, BpfObject object) : index_(index), object_(std::move(object)) {
    // Without it libxdp would attach the program alone, and could never find it again to remove it.
    if (__u32 first = 0; bpf_prog_get_next_id(0, &first) == -EPERM) {
      throw Error("libxdp needs the capability CAP_SYS_ADMIN");
    }
    const XdpPrograms others = xdp_programs_of(index);
    if (others && xdp_multiprog__is_legacy(others.get())) {
      throw Error("another XDP program has the interface to itself, with no dispatcher of libxdp's");
    }
    xdp_program* const made = xdp_program__from_bpf_obj(object_.get(), "xdp");
    checked_bpf(static_cast<int>(libxdp_get_error(made)), "its program cannot be read");
    program_.reset(made);
    xdp_program__set_run_prio(made, 1);
    xdp_program__set_xdp_frags_support(made, true);
    const int attached = xdp_program__attach(made, static_cast<int>(index),
                                             others ? xdp_multiprog__attach_mode(others.get()) : XDP_MODE_NATIVE, 0);
    if (attached == -EOPNOTSUPP) {
      throw Error("the interface's driver has no XDP, or none at its MTU");
    }
    checked_bpf(attached, "the kernel refuses its program in XDP");
    id_ = xdp_program__id(made);
    place_ = hold_place(index, "xdp", id_);
  }
  XdpHook(const XdpHook&) = delete;
  XdpHook& operator=(const XdpHook&) = delete;
  XdpHook(XdpHook&&) = delete;
  XdpHook& operator=(XdpHook&&) = delete;
  ~XdpHook() override {
    const XdpPrograms programs = xdp_programs_of(index_);
    if (xdp_program* const own = own_among(programs)) {
      remove_xdp_program(index_, programs, own);
    }
  }

  [[nodiscard]] bool is_attached() const override {
    const XdpPrograms programs = xdp_programs_of(index_);
    return programs ? own_among(programs) != nullptr : has_xdp_program(index_);
  }

 private:
  [[nodiscard]] xdp_program* own_among(const XdpPrograms& programs) const {
    const std::vector<xdp_program*> members = members_of(programs);
    const auto own = std::ranges::find(members, id_, xdp_program__id);
    return own == members.end() ? nullptr : *own;
  }

  std::uint32_t index_;
  BpfObject object_;
  std::unique_ptr<xdp_program, FreeBy<xdp_program__close>> program_;
  std::uint32_t id_ = 0;
  Descriptor place_;
};

}  // namespace

int checked_bpf(int result, const std::string& what) {
  if (result == -EPERM || result == -EACCES) {
    throw Error(what + ", which needs the capabilities CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN");
  }
  if (result < 0) {
    throw Error(fmt::format("{} ({})", what, std::generic_category().message(-result)));
  }
  return result;
}

std::unique_ptr<KernelHook> attach_program(Hook hook, std::uint32_t index, const KernelMaps& maps) {
  silence_libraries();
  if (hook == Hook::kXdp) {
    return std::make_unique<XdpHook>(index, open_object(kXdpProgram, maps));
  }
  const BpfObject object = open_object(kTcProgram, maps);
  checked_bpf(bpf_object__load(object.get()), "the kernel refuses its program");
  const int program = bpf_program__fd(bpf_object__find_program_by_name(object.get(), kTcProgram));
  if (Descriptor link = hook == Hook::kTc ? TcLink::open(index, program) : Descriptor(); link.fd() >= 0) {
    return std::make_unique<TcLink>(std::move(link));
  }
  return std::make_unique<TcFilter>(index, program);
}

bool has_xdp_program(std::uint32_t index) {
  silence_libraries();
  bpf_xdp_query_opts found{};
  clear_options(found);
  return bpf_xdp_query(static_cast<int>(index), 0, &found) == 0 && found.attach_mode != XDP_ATTACHED_NONE;
}

void remove_dead_xdp_programs(std::uint32_t index) {
  const XdpPrograms programs = has_xdp_program(index) ? xdp_programs_of(index) : nullptr;
  for (xdp_program* const program : members_of(programs)) {
    const char* const name = xdp_program__name(program);
    if (name != nullptr && std::string_view(name) == kXdpProgram &&
        hold_place(index, "xdp", xdp_program__id(program)).fd() >= 0) {
      remove_xdp_program(index, programs, program);
    }
  }
}

}  // namespace tallycast::detector
