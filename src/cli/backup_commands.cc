#include "cli/backup_commands.h"

#include <algorithm>
#include <atomic>
#include <future>

#include <absl/cleanup/cleanup.h>

#include "backup/archiver.h"
#include "backup/backup_directory.h"
#include "backup/backup_writer.h"
#include "backup/checkpoint_fetcher.h"
#include "backup/copy_progress.h"
#include "common/status_macros.h"
#include "server/cluster_client.h"
#include "server/errors.h"
#include "server/output.h"

namespace quorate {
namespace {

// NotFound: the node no longer has the checkpoint. Precondition: a backup has begun.
absl::Status copy_checkpoint(const Configuration& configuration, BackupWriter& writer) {
  const backup_format::Record& record = writer.get_record().value();
  const CheckpointManifest& manifest = record.description.manifest;
  const std::uint64_t total_size = manifest.get_total_size();
  const std::uint64_t start_offset = writer.get_written_size();
  CheckpointFetcher fetcher(configuration, record.node_name, manifest, start_offset);
  CopyProgress progress(start_offset, total_size);
  while (writer.get_written_size() < total_size) {
    const absl::StatusOr<SharedBytes> chunk = fetcher.fetch_chunk(writer.get_stored_size());
    if (absl::IsDataLoss(chunk.status())) {
      writer.require_intact_checkpoint(chunk.status());
    }
    QUORATE_RETURN_IF_ERROR(chunk.status());
    writer.append_chunk(chunk->get_view());
    progress.report_if_due(writer.get_written_size());
  }
  writer.finish_backup();
  if (const absl::Status status = fetcher.report_stored_size(total_size); !status.ok()) {
    fmt::print(stderr,
               "The backup is complete, but the node may not keep the log for its archive: {}\n",
               get_message(status));
  }
  fmt::print("Backed up {} bytes from node {} at sequence number {} ({})\n", total_size,
             record.node_name, manifest.state.position.sequence_number,
             format_time(manifest.state.timestamp));
  return absl::OkStatus();
}

// NotFound: the backup must begin again.
absl::Status resume_backup(const Configuration& configuration, const std::string& node_name,
                           BackupWriter& writer) {
  const backup_format::Record& record = writer.get_record().value();
  if ((!node_name.empty() && node_name != record.node_name) ||
      std::ranges::count(configuration.nodes, record.node_name, &NodeConfiguration::name) == 0) {
    return absl::NotFoundError(fmt::format("it was taken from node {}", record.node_name));
  }
  fmt::print("Resuming the backup from node {} at byte {}\n", record.node_name, record.stored_size);
  CheckpointFetcher fetcher(configuration, record.node_name, record.description.manifest,
                            record.stored_size);
  QUORATE_RETURN_IF_ERROR(fetcher.report_stored_size(0));
  if (!writer.resume_backup([&] { fetcher.report_stored_size(0).IgnoreError(); })) {
    return absl::NotFoundError("its stored bytes are damaged");
  }
  return copy_checkpoint(configuration, writer);
}

// Earlier releases cannot send a chunk of a given size. Release 0.2 reports itself as 0.1.0.
void require_supported_source(const NodeStatus& status) {
  if (const std::string release = status.value("version", "");
      release == "0.1.0" || release == "0.3.0") {
    throw OperationError(
        "node {} runs a release before 0.4.0; back it up with the program of its own release",
        status.value("name", ""));
  }
}

void write_backup(const Configuration& configuration, const std::string& node_name,
                  const std::filesystem::path& directory) {
  ClusterClient client(configuration);
  BackupWriter writer(directory);
  absl::Status status;
  if (writer.get_record()) {
    status = resume_backup(configuration, node_name, writer);
  }
  if (absl::IsNotFound(status)) {
    fmt::print("Discarding the interrupted backup: {}\n", get_message(status));
  }
  if (!writer.get_record() || absl::IsNotFound(status)) {
    const std::string source_name = node_name.empty() ? choose_backup_node(client) : node_name;
    require_supported_source(client.fetch_status(source_name));
    writer.begin_backup(source_name, require_value(client.call_node(
                                         source_name, BeginBackupRequest{}, checkpoint_timeout)));
    status = copy_checkpoint(configuration, writer);
  }
  if (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status)) {
    throw OperationError(
        "{}. Run the command again to resume the backup, or with another --node to begin it again",
        get_message(status));
  }
  require_ok(status);
}

}  // namespace

void back_up_cluster(const Configuration& configuration, const std::string& node_name,
                     const std::filesystem::path& directory) {
  const auto has_file = [&](const char* name) { return std::filesystem::exists(directory / name); };
  if (!has_file(backup_format::manifest_name) || !has_file(backup_format::catch_up_name)) {
    write_backup(configuration, node_name, directory);
  }
  // The checkpoint of a resumed backup lacks the commits between the two commands.
  if (has_file(backup_format::catch_up_name)) {
    archive_log(configuration, directory, /*exits_when_current=*/true);
  }
}

void archive_log(const Configuration& configuration, const std::filesystem::path& directory,
                 bool exits_when_current) {
  BackupDirectory backup(directory, AccessMode::read_write);
  std::optional<SequenceNumber> barrier;
  if (exits_when_current || backup.needs_catch_up()) {
    barrier = submit_barrier(configuration);
  }
  Archiver archiver(configuration, backup.get_description(), std::filesystem::canonical(directory),
                    exits_when_current ? barrier : std::nullopt);
  // Reading a large archive takes long, and new entries must not wait for it.
  std::atomic<bool> is_exiting = false;
  std::future<void> verification =
      std::async(std::launch::async, [&, last_verified = backup.get_last_sequence_number()] {
        backup.read_archive(last_verified, [&](const std::vector<Batch>&) { return !is_exiting; });
      });
  const absl::Cleanup cancel_verification = [&] { is_exiting = true; };
  const SequenceNumber last = archiver.copy_log(
      backup.get_last_position(),
      [&](std::span<const Batch> batches) {
        if (verification.valid() &&
            verification.wait_for(Duration::zero()) == std::future_status::ready) {
          verification.get();
        }
        if (!batches.empty()) {
          backup.append_batches(batches);
        }
        backup.check_paths();
        if (barrier && backup.get_last_sequence_number() >= *barrier && backup.needs_catch_up()) {
          backup.finish_catch_up();
        }
      },
      /*poll_interval=*/std::chrono::milliseconds(200));
  if (verification.valid()) {
    verification.get();
  }
  backup.check_paths();
  fmt::print("Archived through sequence number {}\n", last);
}

}  // namespace quorate
