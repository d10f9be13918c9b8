#include "backup/repository/file_copy.h"

#include <algorithm>

#include "backup/copy_progress.h"
#include "common/status_macros.h"
#include "server/errors.h"
#include "storage/tables/file_verification.h"

namespace quorate {
namespace {

constexpr std::size_t max_upload_count = 6;

struct IncompleteFile {
  const CheckpointFile* file = nullptr;
  // In the checkpoint's stream.
  std::uint64_t offset = 0;
  std::vector<FilePiece> missing_pieces;
};

std::vector<IncompleteFile> list_incomplete_files(const Repository& repository,
                                                  const BackupRecord& backup) {
  const std::vector<DirectoryEntry> stored = repository.get_store().list_objects("files");
  std::vector<IncompleteFile> files;
  std::uint64_t offset = 0;
  for (const CheckpointFile& file : backup.description.manifest.files) {
    std::vector<FilePiece> pieces = backup.list_pieces(file);
    std::erase_if(pieces, [&](const FilePiece& piece) {
      const auto entry = std::ranges::lower_bound(stored, piece.name, {}, &DirectoryEntry::name);
      return entry != stored.end() && entry->name == piece.name && entry->size > piece.size;
    });
    if (!pieces.empty()) {
      files.push_back({&file, offset, std::move(pieces)});
    }
    offset += file.size;
  }
  return files;
}

// Stores pieces in the background.
class PieceUploader {
 public:
  explicit PieceUploader(const Repository& repository) : repository_(repository) {}

  void start_upload(const IncompleteFile& file, const FilePiece& piece, std::string_view contents) {
    if (uploads_.size() == max_upload_count) {
      finish_oldest_upload();
    }
    std::string bytes;
    // With room for the object's trailer.
    bytes.reserve(piece.size + 64);
    bytes = contents.substr(piece.offset, piece.size);
    uploads_.push_back(
        {file.offset, std::async(std::launch::async, &Repository::write_object, &repository_,
                                 "files/" + piece.name, std::move(bytes))});
  }
  void finish_uploads() {
    while (!uploads_.empty()) {
      finish_oldest_upload();
    }
  }
  // The files before the result are stored, if the uploads of those before `next_file` have begun.
  [[nodiscard]] std::uint64_t get_stored_size(const IncompleteFile& next_file) const {
    return uploads_.empty() ? next_file.offset : uploads_.front().file_offset;
  }

 private:
  struct Upload {
    std::uint64_t file_offset = 0;
    std::future<void> result;
  };

  void finish_oldest_upload() {
    uploads_.front().result.get();
    uploads_.pop_front();
  }

  const Repository& repository_;
  std::deque<Upload> uploads_;
};

}  // namespace

void require_all_pieces(const Repository& repository, const BackupRecord& backup) {
  if (const auto files = list_incomplete_files(repository, backup); !files.empty()) {
    throw OperationError("files/{} of backup {} is missing; take a new backup",
                         files.front().missing_pieces.front().name, backup.get_name());
  }
}

absl::StatusOr<std::uint64_t> copy_missing_files(const Repository& repository,
                                                 const BackupRecord& backup,
                                                 CheckpointFetcher& fetcher) {
  const std::vector<IncompleteFile> files = list_incomplete_files(repository, backup);
  std::deque<CheckpointFetcher::Range> ranges;
  std::uint64_t missing_size = 0;
  for (const IncompleteFile& entry : files) {
    ranges.push_back({entry.offset, entry.offset + entry.file->size});
    missing_size += entry.file->size;
  }
  fetcher.select_ranges(std::move(ranges));
  QUORATE_RETURN_IF_ERROR(fetcher.report_stored_size(0));
  CopyProgress progress(0, missing_size);
  std::uint64_t copied_size = 0;
  PieceUploader uploader(repository);
  std::string contents;
  for (const IncompleteFile& entry : files) {
    contents.clear();
    contents.reserve(entry.file->size);
    while (contents.size() < entry.file->size) {
      QUORATE_DECLARE_OR_RETURN(chunk, fetcher.fetch_chunk(uploader.get_stored_size(entry)));
      contents += chunk.get_view();
      progress.report_if_due(copied_size += chunk.size());
    }
    if (const absl::Status status = tables::verify_file_contents(entry.file->name, contents);
        !status.ok()) {
      return absl::DataLossError(status.message());
    }
    for (const FilePiece& piece : entry.missing_pieces) {
      uploader.start_upload(entry, piece, contents);
    }
  }
  uploader.finish_uploads();
  return missing_size;
}

}  // namespace quorate
