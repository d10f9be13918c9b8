#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace quorate {

// An immutable view that keeps its buffer alive. Copies share the buffer.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes)
      : buffer_(std::make_shared<const std::string>(std::move(bytes))), view_(*buffer_) {}

  [[nodiscard]] std::string_view get_view() const { return view_; }
  [[nodiscard]] std::size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }

  // Precondition: `subview` lies within get_view().
  [[nodiscard]] SharedBytes share_subview(std::string_view subview) const {
    SharedBytes result = *this;
    result.view_ = subview;
    return result;
  }

 private:
  std::shared_ptr<const std::string> buffer_;
  std::string_view view_;
};

}  // namespace quorate
