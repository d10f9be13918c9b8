#pragma once

#include <cstdint>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include <absl/status/status.h>

namespace quorate::sql {

// A node's file of JSON lines, written by a thread of its own. See docs/audit.md. Thread-safe.
class AuditLog {
 public:
  // An empty string is omitted.
  using Field = std::pair<const char*, std::variant<std::string_view, std::int64_t>>;

  AuditLog();
  // Writes the event "stopped".
  ~AuditLog();

  // Later lines go to `path`, or nowhere if it is empty. On failure nothing changes.
  absl::Status open_file(const std::string& path);
  // Never waits. A line that does not fit the buffer is counted, and the count is written later.
  void append_event(std::string_view event, std::initializer_list<Field> fields);
  // Suspends the fiber until the kernel has the line. Returns false after 5 s.
  [[nodiscard]] bool write_event(std::string_view event, std::initializer_list<Field> fields);
  [[nodiscard]] std::uint64_t get_dropped_line_count() const;

 private:
  struct State;

  // Shared with the thread, which a hung disk may keep from being joined.
  std::shared_ptr<State> state_;
};

}  // namespace quorate::sql
