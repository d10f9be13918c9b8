#include "sql/copy/copy_chunk.h"

#include <algorithm>

#include "runtime/background_tasks.h"
#include "sql/catalog/schema_session.h"
#include "sql/executor/unavailable_catalog.h"
#include "sql/table/modification_pipeline.h"
#include "sql/table/row_expiry.h"
#include "sql/types/evaluation_scope.h"
#include "transaction/bulk_insert.h"
#include "transaction/snapshot_reads.h"

namespace quorate::sql {
namespace {

// A larger value is left to the session, which accounts for its memory.
constexpr std::size_t max_worker_value_size = std::size_t{1} << 20U;
// Defaults, padding and indexes can make the encoded rows far larger than the input.
constexpr std::size_t max_output_size = std::size_t{16} << 20U;

class WorkerCatalog final : public UnavailableCatalog {
 public:
  explicit WorkerCatalog(const Catalog& catalog) : catalog_(catalog) {}

  [[nodiscard]] std::optional<Type> find_type(Oid oid) const override {
    return catalog_.find_type(oid);
  }
  [[nodiscard]] std::span<const EnumLabel> get_enum_labels(Oid enum_oid) const override {
    const EnumDescriptor* enumeration = catalog_.find_enum(enum_oid);
    return enumeration != nullptr ? std::span(enumeration->labels) : std::span<const EnumLabel>();
  }

 private:
  const Catalog& catalog_;
};

}  // namespace

void CopyChunk::add_record(CopyRecord record) {
  if (number_runs.empty() ||
      record.number != number_runs.back().number + record_count - number_runs.back().index) {
    number_runs.push_back({record_count, record.number});
  }
  input += record.bytes;
  record_ends.push_back(static_cast<std::uint32_t>(input.size()));
  ++record_count;
}

CopyRecord CopyChunk::get_record(std::size_t index) const {
  const std::size_t offset = index > 0 ? record_ends[index - 1] : 0;
  return {std::string_view(input).substr(offset, record_ends[index] - offset),
          get_record_number(index)};
}

void CopyChunk::split_at(std::size_t first_index) {
  remainder = std::make_unique<CopyChunk>();
  remainder->first_row_number = first_row_number + static_cast<std::uint32_t>(first_index);
  remainder->first_row_id = first_row_id + static_cast<std::int64_t>(first_index) * row_id_step;
  for (std::size_t index = first_index; index < record_count; ++index) {
    remainder->add_record(get_record(index));
  }
  record_count = first_index;
}

std::uint64_t CopyChunk::get_record_number(std::size_t index) const {
  const NumberRun& run = *--std::ranges::upper_bound(number_runs, index, {}, &NumberRun::index);
  return run.number + index - run.index;
}

std::size_t CopyChunk::get_encoded_size() const {
  std::size_t size = 0;
  for (const RowSegment& segment : segments) {
    size += segment.get_encoded_size();
  }
  return size;
}

ChunkEncoder::ChunkEncoder(const WritePlan& plan, const CopyRowParser& parser,
                           StatementContext& context)
    : plan_(plan),
      parser_(parser),
      memory_pool_(BulkInserter(*context.transaction).get_memory_pool()),
      catalog_(SchemaSession::from_context(context).get_uncertified_catalog()),
      reader_(context.transaction->fork_reader(nullptr)) {
  evaluation_.settings = context.evaluation->get_settings();
  evaluation_.transaction_time = context.evaluation->transaction_time;
  evaluation_.statement_time = context.evaluation->statement_time;
}

void ChunkEncoder::try_encode_chunk(CopyChunk& chunk, const BackgroundTasks& tasks) const try {
  Builders builders;
  Transaction transaction = reader_.fork_reader(nullptr);
  const WorkerCatalog catalog(*catalog_);
  EvaluationContext evaluation = evaluation_;
  evaluation.catalog = &catalog;
  evaluation.check_interrupts = [&] { tasks.check_cancellation(); };
  evaluation.check_memory = [&](std::size_t upcoming_size) {
    if (upcoming_size > max_worker_value_size) {
      throw WorkerRefusalError();
    }
  };
  const EvaluationScope scope(evaluation);
  StatementContext context{
      .transaction = &transaction, .catalog = catalog_.get(), .evaluation = &evaluation};
  if (!encode_records(chunk, builders, context)) {
    build_segments(chunk, builders);
    chunk.workspace.reset();
  }
} catch (const WorkerRefusalError&) {
  // The chunk keeps its input, so the session encodes it.
  return;
}

std::optional<SqlError> ChunkEncoder::encode_chunk(CopyChunk& chunk,
                                                   StatementContext& context) const {
  Builders builders;
  std::optional<SqlError> error = encode_records(chunk, builders, context);
  run_background_tasks(
      1, 1, [&](std::size_t, const BackgroundTasks&) { build_segments(chunk, builders); },
      context.evaluation->check_interrupts);
  return error;
}

std::optional<SqlError> ChunkEncoder::encode_records(CopyChunk& chunk, Builders& builders,
                                                     StatementContext& context) const {
  const Relation& table = *plan_.table;
  EvaluationContext& evaluation = *context.evaluation;
  const WallTime expiry_time = BulkInserter(*context.transaction).get_expiry_time();
  // The last is for external values.
  builders.resize(2 + plan_.secondary_indexes.size());
  builders[0].reserve_bytes(chunk.input.size() / 4 * 5);
  chunk.row_count = chunk.expired_size = 0;
  CopyFieldSplitter splitter(parser_.get_options().format);
  Row row(table.columns.size());
  std::string row_key;
  std::string entry_key;
  std::string value;
  CopyRecord record;
  try {
    for (std::size_t index = 0, output_size = 0; index < chunk.record_count; ++index) {
      if (output_size > max_output_size) {
        chunk.split_at(index);
        break;
      }
      record = chunk.get_record(index);
      context.check_interrupts();
      if (!parser_.parse_record(record, row, splitter, evaluation)) {
        continue;
      }
      prepare_row(plan_, row, context);
      if (plan_.row_id_column) {
        row[*plan_.row_id_column] = Value::from_integer(
            chunk.first_row_id + static_cast<std::int64_t>(index) * row_id_step);
      }
      const WallTime deadline = compute_row_deadline(table.expiry, row, context);
      const bool is_expired = deadline <= expiry_time;
      const WallTime expiry = is_expired ? expired_put_expiry : deadline;
      ++chunk.row_count;
      const auto row_number = static_cast<std::uint32_t>(chunk.first_row_number + index);
      encode_row_key(row_key, table, row);
      plan_.encoder.encode_value(value, row);
      EvaluationScope::check_allocation(value.size());
      plan_.encoder.separate_values(row_key, value, *context.transaction,
                                    [&](std::string_view key, std::string_view encoding) {
                                      builders.back().add_put(key, encoding, expiry,
                                                              is_expired ? row_number : 0);
                                    });
      builders[0].add_put(row_key, value, expiry, row_number);
      for (auto builder = builders.begin() + 1;
           const IndexEntryEncoder& index_encoder : plan_.secondary_indexes) {
        const std::string_view clustered_key = strip_storage_prefix(row_key);
        index_encoder.visit_entries(entry_key, row, clustered_key, evaluation, [&](EntryKind kind) {
          if (kind == EntryKind::unique || !is_expired) {
            builder->add_put(entry_key, get_entry_value(kind, clustered_key), expiry,
                             kind == EntryKind::unique ? row_number : 0);
          }
        });
        ++builder;
      }
      const std::size_t previous_size = std::exchange(output_size, 0);
      for (const RowSegmentBuilder& builder : builders) {
        output_size += builder.get_encoded_size();
      }
      chunk.expired_size += is_expired ? output_size - previous_size : 0;
      if (index % 64 == 0) {
        EvaluationScope::check_limits(0);
      }
    }
  } catch (SqlError& error) {
    parser_.add_input_context(error, record);
    return std::move(error);
  } catch (const TransactionLimitError& limit) {
    SqlError error(static_cast<SqlState>(pack_sqlstate(limit.get_sqlstate())), limit.what());
    parser_.add_input_context(error, record);
    return error;
  }
  return std::nullopt;
}

void ChunkEncoder::build_segments(CopyChunk& chunk, Builders& builders) const {
  std::string().swap(chunk.input);
  chunk.record_ends = std::vector<std::uint32_t>();
  for (RowSegmentBuilder& builder : builders) {
    if (builder.get_encoded_size() > 0) {
      chunk.segments.push_back(std::move(builder).build_segment(memory_pool_));
    }
  }
}

}  // namespace quorate::sql
