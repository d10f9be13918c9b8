// Damages a valid log as the input directs. Recovery must succeed, must not return a batch that was
// never written, and must not call a log intact after losing its tail.

#include <fuzzer/FuzzedDataProvider.h>

#include "common/framed_record.h"
#include "log/sector.h"
#include "log_test_support.h"
#include "simulated_file_system.h"

namespace quorate::simulation {
namespace {

const LogOptions options{.segment_size = 6000};
constexpr std::uint64_t batch_count = 20;

Batch make_expected_batch(std::uint64_t sequence_number) {
  return make_batch(1 + sequence_number / 7, sequence_number, 1,
                    std::string(40 * sequence_number, 'x'),
                    sequence_number % 7 == 0 ? BatchKind::view : BatchKind::data);
}

SimulatedFileSystem::Contents create_valid_log() {
  SimulatedFileSystem file_system(1);
  const auto log = Log::open(file_system, options).value();
  absl::Status status = log->write_metadata("promise");
  for (std::uint64_t sequence_number = 1; sequence_number <= batch_count; ++sequence_number) {
    const Batch batch = make_expected_batch(sequence_number);
    status.Update(log->append({&batch, 1}));
    if (sequence_number % 6 == 0) {
      status.Update(log->write({"promise", SequenceNumber{sequence_number - 1}, {&batch, 1}}));
    }
  }
  QUORATE_ASSERT(status.ok(), "{}", status.ToString());
  return file_system.copy_contents();
}

// Lets the input reach the decoders of headers and notes.
void forge_sector(FuzzedDataProvider& input, std::string& contents, std::size_t offset) {
  using log_format::sector_size;
  const std::size_t start_offset = offset / sector_size * sector_size;
  auto trailer = log_format::read_sector_trailer(contents.substr(start_offset), start_offset);
  if (trailer) {
    const std::string bytes = input.ConsumeRandomLengthString(start_offset + sector_size - offset);
    contents.replace(offset, bytes.size(), bytes);
    trailer->ends_frame ^= input.ConsumeBool();
    log_format::write_sector_trailer(std::span(contents).subspan(start_offset).first<sector_size>(),
                                     start_offset, *trailer);
  }
}

// Returns true if it forged a checksum, after which the contents prove nothing.
bool damage_file(FuzzedDataProvider& input, SimulatedFileSystem::Contents& files) {
  const auto file = std::next(
      files.begin(), input.ConsumeIntegralInRange<std::ptrdiff_t>(0, std::ssize(files) - 1));
  std::string& contents = file->second;
  const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, contents.size());
  switch (input.ConsumeIntegralInRange(0, 4)) {
    case 0:
      files.erase(file);
      return false;
    case 1:
      contents.resize(offset);
      return false;
    case 2: {
      const std::string bytes = input.ConsumeRandomLengthString(64);
      contents.replace(offset, bytes.size(), bytes);
      return false;
    }
    case 3:
      forge_sector(input, contents, offset);
      return true;
    default: {
      // A valid checksum lets the input reach the decoders of manifests and unframed segments.
      const std::string record = frame_record(input.ConsumeRandomLengthString(200));
      contents.replace(offset >= 512 ? 512 : 0, record.size(), record);
      return true;
    }
  }
}

void check_recovery(FuzzedDataProvider input) {
  static const SimulatedFileSystem::Contents valid_files = create_valid_log();
  SimulatedFileSystem::Contents files = valid_files;
  bool is_forged = false;
  while (input.remaining_bytes() > 0 && !files.empty()) {
    is_forged |= damage_file(input, files);
  }
  SimulatedFileSystem file_system(1);
  file_system.restore_contents(files);
  const auto log = Log::open(file_system, options);
  // A forged record may have an unknown format version.
  if (is_forged && absl::IsFailedPrecondition(log.status())) {
    return;
  }
  QUORATE_ASSERT(log.ok(), "{}", log.status().ToString());
  const auto batches = read_all_batches(**log, 300);
  if (is_forged) {
    return;
  }
  const LogCondition condition = (*log)->get_recovery().condition;
  QUORATE_ASSERT(condition == LogCondition::damaged || condition == LogCondition::empty ||
                     (*log)->get_state().last_position.sequence_number.value == batch_count,
                 "undetected loss: last_position={}", (*log)->get_state().last_position);
  QUORATE_ASSERT(batches.ok() || absl::IsDataLoss(batches.status()), "{}",
                 batches.status().ToString());
  for (const Batch& batch : batches.value_or(std::vector<Batch>())) {
    const SequenceNumber number = batch.get_header().first_sequence_number;
    QUORATE_ASSERT(
        batch.get_bytes().get_view() == make_expected_batch(number.value).get_bytes().get_view(),
        "entry {} differs", number);
  }
}

}  // namespace
}  // namespace quorate::simulation

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  quorate::simulation::check_recovery({data, size});
  return 0;
}
