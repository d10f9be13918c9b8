#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace quorate {

// Binds an object's bytes to its name: with AES-256-GCM, or without a key by a checksum.
// Thread-safe.
class ObjectCipher {
 public:
  // An empty path means no key. Throws OperationError.
  explicit ObjectCipher(const std::filesystem::path& key_file);

  [[nodiscard]] bool has_key() const { return !key_.empty(); }
  [[nodiscard]] std::string encode_object(const std::string& name, std::string bytes) const;
  // Nullopt if the bytes, the name or the key differ.
  [[nodiscard]] std::optional<std::string> decode_object(const std::string& name,
                                                         std::string bytes) const;

 private:
  std::string key_;
};

}  // namespace quorate
