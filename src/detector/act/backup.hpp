// For src/cli/renumber.cpp.
#pragma once

#include "detector/act/old_orders.hpp"
