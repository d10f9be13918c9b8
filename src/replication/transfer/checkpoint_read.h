#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "common/identifiers.h"

namespace quorate {

struct CheckpointManifest;

// A node, or else a client that takes a backup.
struct CheckpointRecipient {
  NodeId node;
  // Expires when the client's connection closes.
  std::weak_ptr<const void> connection;
};

struct CheckpointRead {
  std::uint64_t checkpoint_id = 0;
  std::uint64_t offset = 0;
  // The result is shorter only at the end of the stream.
  std::uint64_t size = 0;
  // The recipient will not ask for the bytes before this offset again.
  std::uint64_t stored_size = 0;
};

// Invoked on any thread. NotFound: the checkpoint or those bytes have been released.
using ChunkHandler = absl::AnyInvocable<void(absl::StatusOr<std::string>)>;
// Invoked on the protocol thread.
using ManifestHandler = absl::AnyInvocable<void(const absl::StatusOr<const CheckpointManifest*>&)>;

}  // namespace quorate
