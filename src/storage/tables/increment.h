#pragma once

// An incremental snapshot brings a store that holds the log through the base to a donor's later
// position Q, whatever files each of them has. See journal/incremental-snapshots.md.
//
// At each key, the donor's *retained* extents are its oldest consecutive ones whose files are not
// newer than the base. It sends all its other extents. The receiver keeps its own rows only where
// there is a retained extent, and puts the received runs on top.
//
// Invariant: if a key has a retained extent and no sent extent holds its row or removal, then no
// entry in (base, Q] has written or discarded it. Every store at a position in [base, Q] then has
// the same version of that row, or else that version has expired at Q.

#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "storage/tables/manifest.h"

namespace quorate::tables {

struct Increment {
  struct RetainedRange {
    std::string begin;
    std::string end;

    void serialize(auto& archive) { archive(begin, end); }
  };

  SequenceNumber base_sequence_number;
  // Has only the sent extents and their files.
  Manifest manifest;
  // The keys that have a retained extent.
  std::vector<RetainedRange> retained_ranges;

  void serialize(auto& archive) { archive(base_sequence_number, manifest, retained_ranges); }
};

// Both functions may read indexes, and throw TableError.
[[nodiscard]] Increment make_increment(const Layout& layout, StorageState state,
                                       SequenceNumber base_sequence_number);

struct CombinationFiles {
  FileSystem& received;
  // Empty at first.
  FileSystem& destination;
  // Each gives `destination` a file of that name, whose contents are durable.
  absl::FunctionRef<void(const TableFile& file)> link_own_file;
  absl::FunctionRef<void(const std::string& name)> link_received_file;
  // Called before a received file is copied because an own file has its number. May throw.
  absl::FunctionRef<void(std::uint64_t file_size)> check_copy;
};

// Durably creates a store at the increment's position, and changes no other directory.
// Precondition: own_layout is at a position from the increment's base through its own.
void write_combined_store(const Layout& own_layout, const Increment& increment,
                          const CombinationFiles& files);

}  // namespace quorate::tables
