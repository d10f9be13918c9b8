#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "common/identifiers.h"

namespace quorate {

// The keys in [begin, end) of which some versions or removals were unreadable.
struct LostRange {
  std::string begin;
  std::string end;
  // Whether one of those may have replaced the surviving version of a key in the range.
  std::function<bool(std::string_view key, SequenceNumber version)> may_be_outdated;
};

}  // namespace quorate
