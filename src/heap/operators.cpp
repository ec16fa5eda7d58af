// Gives the program's threads in real time a heap with no lock. The forms for arrays and with no exception call these.
#include <new>

#include "runtime/os/real_time_heap.hpp"

void* operator new(std::size_t bytes) {
  void* const block = tallycast::real_time_heap::allocate(bytes);
  return block != nullptr ? block : throw std::bad_alloc();
}

void operator delete(void* block) noexcept { tallycast::real_time_heap::release(block); }
void operator delete(void* block, std::size_t /*bytes*/) noexcept { tallycast::real_time_heap::release(block); }
