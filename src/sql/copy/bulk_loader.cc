#include "sql/copy/bulk_loader.h"

#include <algorithm>
#include <array>
#include <utility>

#include "sql/expression/expression.h"
#include "sql/table/foreign_keys.h"
#include "sql/table/row_expiry.h"
#include "sql/table/row_writer.h"
#include "sql/table/table_parts.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// Limits the number of short records, each of which has a constant cost.
constexpr std::size_t min_average_record_size = 32;
// The input, the unsorted and the sorted rows, and what sorts them.
constexpr std::size_t workspace_per_input_byte = 4;
// Row numbers start again here, with a new batch.
constexpr std::uint64_t max_row_number = std::uint64_t{1} << 31U;

void visit_row_expressions(const WritePlan& plan, const CopyRowParser& parser,
                           StandaloneExpressionVisitor visit) {
  parser.visit_expressions(visit);
  if (plan.generated_columns) {
    plan.generated_columns->visit_expressions(visit);
  }
  for (const WritePlan::Check& check : plan.checks) {
    visit(check.condition.get_expression());
  }
}

std::vector<RowSegment> list_segments(const auto& chunks) {
  std::vector<RowSegment> segments;
  for (const auto& chunk : chunks) {
    segments.insert(segments.end(), chunk->segments.begin(), chunk->segments.end());
  }
  return segments;
}

}  // namespace

bool BulkLoader::can_load_table(const WritePlan& plan, const CopyRowParser& parser,
                                StatementContext& context) {
  const Relation& table = *plan.table;
  Transaction& transaction = *context.transaction;
  const BulkInserter inserter(transaction);
  const auto is_loadable = [&](const Index& index) {
    return !transaction.has_written_in(get_index_keys(index).get_range());
  };
  bool reads_earlier_rows = plan.triggers != nullptr;
  visit_row_expressions(plan, parser, [&](const StandaloneExpression& expression) {
    reads_earlier_rows |=
        expression.root->calls_routine && expression.volatility == Volatility::volatile_call;
  });
  // check_foreign_keys() reads the whole table.
  if (!plan.outgoing_foreign_keys.empty() && !context.is_replica &&
      transaction.fork_reader(nullptr)
          .scan_prefix(make_storage_prefix(table.get_clustered_index().storage_id))
          .next()) {
    return false;
  }
  return !reads_earlier_rows && plan.capture == nullptr && plan.exclusions.empty() &&
         !table.partitioning && table.list_pending_oids().empty() &&
         std::ranges::all_of(table.indexes, is_loadable) &&
         inserter.get_expiry_time() != WallTime::min() &&
         !inserter.get_memory_pool().spill_directory.empty();
}

bool BulkLoader::is_record_error(const SqlError& error) {
  // Connection, resources, cancellation, system.
  constexpr std::array<std::string_view, 4> other_classes = {"08", "53", "57", "58"};
  return std::ranges::count(other_classes, format_sqlstate(error.sqlstate).substr(0, 2)) == 0;
}

BulkLoader::BulkLoader(const WritePlan& plan, const CopyRowParser& parser,
                       StatementContext& context, Progress& progress)
    : plan_(plan),
      parser_(parser),
      context_(context),
      progress_(progress),
      inserter_(*context.transaction),
      encoder_(plan, parser, context),
      tasks_(get_background_thread_count()) {
  // Workers read the labels from a catalog that certifies nothing.
  const auto certify_enum_labels = [&](Type type) {
    if (const Type scalar_type = get_scalar_type(type); is_enum_type(scalar_type)) {
      std::ignore = context.catalog->find_enum(scalar_type.oid);
    }
  };
  for (const Column& column : plan.table->columns) {
    certify_enum_labels(column.type);
  }
  visit_row_expressions(plan, parser, [&](const StandaloneExpression& expression) {
    uses_workers_ &=
        expression.volatility != Volatility::volatile_call && !expression.root->calls_routine;
    visit_expression(*expression.root,
                     [&](const Expression& part) { certify_enum_labels(part.type); });
  });
  // A worker has no catalog for the constraints of a domain or the fields of a row.
  uses_workers_ &= std::ranges::none_of(plan.table->columns, [](const Column& column) {
    return column.type.domain_oid != 0 || is_composite_type(get_scalar_type(column.type));
  });
  uses_workers_ &= std::ranges::none_of(plan.secondary_indexes, &IndexEntryEncoder::calls_routine);
  uses_workers_ &= !(plan.partition_constraint && plan.partition_constraint->has_expressions());
  // Certifies the earliest deadline that the workers can compute.
  if (const std::optional<RowExpiry>& expiry = plan.table->expiry; expiry && !expiry->column) {
    std::ignore = compute_row_deadline(expiry, {}, context);
  }
}

BulkLoader::~BulkLoader() = default;

void BulkLoader::add_record(CopyRecord record) {
  if (!open_chunk_) {
    open_chunk_ = std::make_unique<CopyChunk>();
    open_chunk_->input.reserve(chunk_input_size_ + chunk_input_size_ / 16);
  }
  open_chunk_->add_record(record);
  if (open_chunk_->input.size() >= chunk_input_size_ ||
      open_chunk_->record_count == chunk_input_size_ / min_average_record_size) {
    submit_chunk();
  }
}

void BulkLoader::submit_chunk() {
  CopyChunk& chunk = *open_chunk_;
  if (record_count_ >= max_row_number) {
    record_count_ = 0;
  }
  chunk.first_row_number = static_cast<std::uint32_t>(record_count_ + 1);
  record_count_ += chunk.record_count;
  if (plan_.row_id_column) {
    chunk.first_row_id = reserve_row_ids(context_.evaluation->statement_time, chunk.record_count);
  }
  // One chunk needs no reservation.
  OptionalWriteMemory& workspace = chunk.workspace.emplace();
  while (!submitted_chunks_.empty() &&
         (!uses_workers_ || submitted_chunks_.size() >= 2 * get_background_thread_count() ||
          !workspace.try_reserve_workspace(inserter_.get_memory_pool(),
                                           workspace_per_input_byte * chunk_input_size_))) {
    collect_oldest_chunk();
  }
  submitted_chunks_.push_back(std::move(open_chunk_));
  if (uses_workers_) {
    tasks_.submit_task([this, &chunk](std::size_t) { encoder_.try_encode_chunk(chunk, tasks_); });
  }
}

void BulkLoader::collect_oldest_chunk() {
  if (uses_workers_) {
    tasks_.wait_for_oldest_task(context_.evaluation->check_interrupts);
  }
  std::unique_ptr<CopyChunk> chunk = std::move(submitted_chunks_.front());
  submitted_chunks_.pop_front();
  while (chunk) {
    chunk = collect_chunk(std::move(chunk));
  }
}

std::unique_ptr<CopyChunk> BulkLoader::collect_chunk(std::unique_ptr<CopyChunk> submitted) {
  CopyChunk& chunk = *collected_chunks_.emplace_back(std::move(submitted));
  const std::optional<SqlError> error =
      chunk.record_ends.empty() ? std::nullopt : encoder_.encode_chunk(chunk, context_);
  chunk.workspace.reset();
  if (error) {
    if (is_record_error(*error)) {
      insert_collected_rows();
    }
    throw SqlError(*error);
  }
  std::unique_ptr<CopyChunk> remainder = std::move(chunk.remainder);
  row_count_ += chunk.row_count;
  progress_.add_rows(chunk.row_count);
  collected_size_ += chunk.get_encoded_size();
  expired_size_ += chunk.expired_size;
  if (chunk.segments.empty()) {
    collected_chunks_.pop_back();
  }
  inserter_.require_capacity(collected_size_);
  if (!storage_ && !inserter_.can_insert(collected_size_ - expired_size_,
                                         row_count_ * plan_.table->indexes.size())) {
    storage_.emplace(*plan_.table, context_);
  }
  if (storage_) {
    store_batches(inserter_.get_batch_size());
  }
  return remainder;
}

void BulkLoader::collect_all_chunks() {
  if (open_chunk_) {
    submit_chunk();
  }
  while (!submitted_chunks_.empty()) {
    collect_oldest_chunk();
  }
}

void BulkLoader::check_records() {
  collect_all_chunks();
  insert_collected_rows();
}

std::uint64_t BulkLoader::finish_load() {
  check_records();
  if (storage_) {
    storage_->attach_to_table();
  }
  if (!plan_.outgoing_foreign_keys.empty() && !context_.is_replica) {
    check_foreign_keys();
  }
  return row_count_;
}

void BulkLoader::check_foreign_keys() const {
  // The table may have new storage.
  const Relation& table = context_.catalog->get_relation(plan_.table->oid);
  const std::vector<ForeignKey> foreign_keys = list_outgoing_foreign_keys(*context_.catalog, table);
  Transaction& transaction = *context_.transaction;
  const RowDecoder decoder(table, list_all_columns(table));
  Row row(table.columns.size());
  EventQueue events;
  for (Cursor cursor =
           transaction.scan(get_index_keys(table.get_clustered_index()).get_range(),
                            ScanDirection::forward, {ReadIntent::uncertified, Visibility::latest});
       cursor.next(); context_.check_interrupts()) {
    decoder.decode_row(cursor, row);
    for (const ForeignKey& foreign_key : foreign_keys) {
      if (const auto event =
              make_child_event(foreign_key, {.new_row = row, .new_row_key = cursor.get_key()},
                               /*may_remove_parent=*/false, transaction)) {
        events.push_event(*event, context_);
      }
    }
  }
  StatementModifications modifications;
  process_foreign_key_events(events, modifications, context_);
}

void BulkLoader::insert_collected_rows() {
  if (storage_) {
    store_batches(0);
    wait_for_batch();
    return;
  }
  while (const auto duplicate =
             inserter_.insert_rows(list_segments(collected_chunks_),
                                   {.check_interrupts = context_.evaluation->check_interrupts})) {
    // The error depends on that key.
    std::ignore = context_.transaction->contains(duplicate->key, constraint_read_mode);
    if (!context_.transaction->get_locks().wait_for_key_removal(duplicate->key)) {
      throw_duplicate(collected_chunks_, *duplicate);
    }
  }
}

void BulkLoader::store_batches(std::size_t min_size) {
  while (!collected_chunks_.empty() && collected_size_ >= min_size) {
    ChunkList chunks;
    std::size_t size = 0;
    do {
      size += chunks.emplace_back(std::move(collected_chunks_.front()))->get_encoded_size();
      collected_chunks_.pop_front();
    } while (size < inserter_.get_batch_size() && !collected_chunks_.empty() &&
             collected_chunks_.front()->first_row_number > chunks.back()->first_row_number);
    collected_size_ -= std::min(size, collected_size_);
    // The previous batch commits meanwhile.
    std::vector<RowSegment> sorted_rows = storage_->sort_batch(list_segments(chunks));
    wait_for_batch();
    batch_chunks_ = std::move(chunks);
    storage_->start_batch(std::move(sorted_rows));
  }
}

void BulkLoader::wait_for_batch() {
  if (const std::optional<DuplicateKey> duplicate = storage_->wait_for_batch()) {
    throw_duplicate(batch_chunks_, *duplicate);
  }
  batch_chunks_.clear();
}

void BulkLoader::throw_duplicate(const ChunkList& chunks, const DuplicateKey& duplicate) const {
  const Relation& table = *plan_.table;
  std::string_view key = duplicate.key;
  const Index& index =
      *std::ranges::find(table.indexes, read_storage_prefix(key), &Index::storage_id);
  if (plan_.row_id_column && &index == &table.get_clustered_index()) {
    throw ConflictError(duplicate.key, {}, context_.transaction->get_snapshot_sequence_number());
  }
  for (const auto& chunk : chunks) {
    const std::size_t record_index = duplicate.row_number - chunk->first_row_number;
    if (record_index >= chunk->record_count) {
      continue;
    }
    const RowSegment& rows = chunk->segments.at(0);
    for (std::size_t row_index = 0; row_index < rows.get_count(); ++row_index) {
      if (rows.get_row_number(row_index) != duplicate.row_number) {
        continue;
      }
      Row row(table.columns.size());
      const auto read_value = [&](std::string_view value_key, std::string& /*buffer*/) {
        const RowSegment& values = chunk->segments.back();
        return values.get_put(values.find_lower_bound(value_key)).value;
      };
      plan_.decoder.decode_row(rows.get_key(row_index), rows.get_put(row_index).value, row,
                               ValueSource(read_value));
      try {
        throw_duplicate_key(table, index, row, context_);
      } catch (SqlError& error) {
        parser_.add_input_context(error, {.number = chunk->get_record_number(record_index)});
        throw;
      }
    }
  }
  throw std::logic_error(fmt::format("no chunk has row_number={}", duplicate.row_number));
}

}  // namespace quorate::sql
