#include "backup/repository/log_archive.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "server/errors.h"

namespace quorate {
namespace {

constexpr const char* log_group = "log";

std::string format_name_prefix(ClusterId cluster_id, SequenceNumber last_sequence_number) {
  return fmt::format("{}-{:020}", cluster_id.value, last_sequence_number.value);
}

std::optional<LogObject> parse_object_name(std::string_view name) {
  std::vector<std::uint64_t> numbers;
  for (const auto part : absl::StrSplit(std::string(name), '-')) {
    std::ignore = absl::SimpleAtoi(part, &numbers.emplace_back());
  }
  numbers.resize(7);
  const LogObject object{{numbers[0]},
                         {{numbers[4]}, {numbers[3]}},
                         {{numbers[2]}, {numbers[1]}},
                         WallTime(Duration(numbers[5])),
                         numbers[6] != 0};
  return object.get_name() == name ? std::optional(object) : std::nullopt;
}

std::vector<LogObject> list_selected_objects(const Repository& repository,
                                             const NameSelection& selection) {
  std::vector<LogObject> objects;
  for (const DirectoryEntry& entry : repository.get_store().list_objects(log_group, selection)) {
    if (const std::optional<LogObject> object = parse_object_name(entry.name)) {
      objects.push_back(*object);
    }
  }
  return objects;
}

}  // namespace

std::string LogObject::get_name() const {
  return fmt::format(
      "{}-{}-{}-{}-{}-{:d}", format_name_prefix(cluster_id, last_position.sequence_number),
      last_position.epoch.value, previous_position.sequence_number.value,
      previous_position.epoch.value, last_time.time_since_epoch().count(), is_catch_up);
}

std::vector<LogObject> list_log_objects(const Repository& repository) {
  return list_selected_objects(repository, {});
}

std::string LogArchive::get_end_name() const {
  return fmt::format("{}/{}", log_end_group, cluster_id_.value);
}

void LogArchive::read_recorded_end() {
  try {
    recorded_end_ = parse_object_name(repository_.find_object(get_end_name()).value_or(""))
                        .value_or(LogObject{});
  } catch (const OperationError& error) {
    fmt::print(stderr, "quorate: warning: {}\n", error.what());
  }
}

void LogArchive::list_objects_after(SequenceNumber position) {
  if (listed_position_ && *listed_position_ <= position) {
    return;
  }
  // Before the listing, which then has every object through this one.
  read_recorded_end();
  objects_ = list_selected_objects(repository_,
                                   {.prefix = fmt::format("{}-", cluster_id_.value),
                                    .start_after = format_name_prefix(cluster_id_, position + 1)});
  objects_.push_back({cluster_id_, recorded_end_.last_position, recorded_end_.last_position,
                      recorded_end_.last_time});
  std::ranges::sort(objects_, {}, [](const LogObject& object) {
    return std::pair(object.previous_position.sequence_number, object.last_position);
  });
  listed_position_ = position;
}

std::vector<LogObject> LogArchive::list_chain(const StorageState& base) {
  list_objects_after(base.position.sequence_number);
  std::vector<LogObject> chain;
  LogPosition end = base.position;
  for (const LogObject& object : objects_) {
    const LogPosition& previous = object.previous_position;
    // After a rollback of all nodes, two histories have the same sequence numbers.
    const bool includes_end =
        previous == end || (previous.sequence_number < end.sequence_number &&
                            previous.epoch <= end.epoch && end.epoch <= object.last_position.epoch);
    if (includes_end && object.last_position.sequence_number > end.sequence_number) {
      chain.push_back(object);
      end = object.last_position;
    }
  }
  return chain;
}

LogObject LogArchive::find_chain_end(const StorageState& base) {
  const std::vector<LogObject> chain = list_chain(base);
  return chain.empty() ? LogObject{cluster_id_, base.position, base.position, base.timestamp}
                       : chain.back();
}

std::optional<SequenceNumber> LogArchive::find_gap_end(const StorageState& base) {
  const LogObject end = find_chain_end(base);
  for (const LogObject& object : objects_) {
    if (object.previous_position.sequence_number > end.last_position.sequence_number &&
        object.last_time >= end.last_time && !object.is_catch_up) {
      return object.previous_position.sequence_number;
    }
  }
  return std::nullopt;
}

LogObject LogArchive::append_batches(LogPosition previous_position, std::span<const Batch> batches,
                                     bool is_catch_up) {
  listed_position_.reset();
  std::string bytes;
  for (const Batch& batch : batches) {
    bytes += batch.get_bytes().get_view();
  }
  const LogObject object{cluster_id_, previous_position, batches.back().get_last_position(),
                         batches.back().get_header().timestamp, is_catch_up};
  repository_.write_object(fmt::format("{}/{}", log_group, object.get_name()), std::move(bytes));
  return object;
}

void LogArchive::record_end(const LogObject& last_object) {
  if (std::pair(last_object.last_time, last_object.last_position) >
      std::pair(recorded_end_.last_time, recorded_end_.last_position)) {
    repository_.write_object(get_end_name(), last_object.get_name());
    recorded_end_ = last_object;
  }
}

void LogArchive::remove_recorded_end() const {
  repository_.get_store().remove_object(get_end_name());
}

}  // namespace quorate
