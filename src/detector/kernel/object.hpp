// program.cpp as it was compiled for the kernel.
#pragma once

#include <span>

namespace tallycast::detector::kernel {

/// An ELF file.
std::span<const unsigned char> object();

}  // namespace tallycast::detector::kernel
