#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>

#include "runtime/event_loop.h"

namespace quorate {

// Valid until `loop` is destroyed. Handlers run on the loop's thread.
boost::asio::io_context& get_io_context(EventLoop& loop);

}  // namespace quorate
