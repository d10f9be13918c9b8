#pragma once

namespace quorate {

// Makes a fatal signal write its name and the thread's stack to standard error. The process still
// ends with that signal.
void install_fatal_signal_handler();
// Gives the calling thread a stack for that handler, which can then report a stack overflow too.
void install_signal_stack();

}  // namespace quorate
