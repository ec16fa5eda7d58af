#include "unit/shortage/shortage.hpp"

#include <absl/cleanup/cleanup.h>
#include <dlfcn.h>
#include <pthread.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <new>
#include <utility>

// NOLINTBEGIN(cppcoreguidelines-*,readability-inconsistent-declaration-parameter-name): it stands in for the C library.
namespace tallycast::rig {
namespace {

thread_local bool is_exposed = false;
thread_local bool is_caller = false;
std::atomic<bool> is_spread = false;
std::atomic<bool> is_lasting = false;
std::atomic<std::int64_t> left = 0;

bool fails() {
  if (!is_caller && !(is_exposed && is_spread)) {
    return false;
  }
  const std::int64_t before = left--;
  return before == 0 || (before < 0 && is_lasting);
}

void* allocate(std::size_t bytes, std::size_t alignment) {
  void* memory = nullptr;
  return !fails() && posix_memalign(&memory, alignment, bytes) == 0 ? memory : throw std::bad_alloc();
}

struct Start {
  void* (*run)(void*);
  void* argument;
};

void* run_exposed(void* start) {
  const Start own = *static_cast<Start*>(start);
  std::free(start);
  is_exposed = true;
  return own.run(own.argument);
}

template <typename Function>
Function* next(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

bool Shortage::strikes(std::int64_t granted, const std::function<void()>& work) const {
  left = granted;
  is_lasting = lasts;
  {
    const absl::Cleanup end = [] { is_spread = is_caller = false; };
    is_spread = spreads;
    is_caller = true;
    work();
  }
  return left < 0;
}

void expose(const std::function<void()>& work) {
  const absl::Cleanup end = [was = std::exchange(is_exposed, true)] { is_exposed = was; };
  work();
}

}  // namespace tallycast::rig

namespace rig = tallycast::rig;

void* operator new(std::size_t bytes) { return rig::allocate(bytes, __STDCPP_DEFAULT_NEW_ALIGNMENT__); }
void* operator new(std::size_t bytes, std::align_val_t to) {
  return rig::allocate(bytes, static_cast<std::size_t>(to));
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*bytes*/) noexcept { std::free(memory); }
void operator delete(void* memory, std::align_val_t /*to*/) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*bytes*/, std::align_val_t /*to*/) noexcept { std::free(memory); }

void* mmap(void* at, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if (rig::fails()) {
    errno = ENOMEM;
    return MAP_FAILED;
  }
  return rig::next<void*(void*, std::size_t, int, int, int, off_t)>("mmap")(at, bytes, access, flags, file, offset);
}

int pthread_create(pthread_t* thread, const pthread_attr_t* options, void* (*run)(void*), void* argument) noexcept {
  auto* const create = rig::next<int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*)>("pthread_create");
  if (rig::fails()) {
    return EAGAIN;
  }
  if (!rig::is_exposed) {
    return create(thread, options, run, argument);
  }
  return create(thread, options, rig::run_exposed, new (std::malloc(sizeof(rig::Start))) rig::Start{run, argument});
}
// NOLINTEND(cppcoreguidelines-*,readability-inconsistent-declaration-parameter-name)
