// Has the kernel map the program's code in huge pages, where it can.
//
// A tick runs through over a hundred pages of code, and wakes with none of them in the processor's tables. The pages
// stay the file's own, so all nodes on a host share them. See journal/cold-pages.md.
#include <link.h>
#include <sys/mman.h>

#include <bit>
#include <cstddef>
#include <span>

// The linker starts the code on a huge page, and this ends it on one.
asm(".pushsection .end_of_code, \"axR\", %progbits\n.balign 0x200000\n.zero 4\n.popsection");

namespace tallycast::cli {
namespace {

/// MADV_COLLAPSE, from Linux 6.1 on. It joins the small pages that the kernel holds already.
constexpr int kCollapse = 25;

int advise_on_code(dl_phdr_info* program, std::size_t /*size*/, void* /*data*/) {
  for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0) {
      auto* const start = std::bit_cast<void*>(program->dlpi_addr + segment.p_vaddr);
      ::madvise(start, segment.p_memsz, MADV_HUGEPAGE);
      ::madvise(start, segment.p_memsz, kCollapse);
    }
  }
  // The shared libraries follow the program.
  return 1;
}

[[gnu::constructor]] void map_code_in_huge_pages() { ::dl_iterate_phdr(advise_on_code, nullptr); }

}  // namespace
}  // namespace tallycast::cli
