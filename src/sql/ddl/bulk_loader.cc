#include "sql/ddl/bulk_loader.h"

#include <algorithm>
#include <array>
#include <utility>

#include "sql/expression/expression.h"
#include "sql/table/row_expiry.h"
#include "sql/table/row_writer.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

constexpr std::size_t chunk_input_size = std::size_t{2} << 20U;
constexpr std::size_t max_chunk_record_count = 65'536;
// The input, the unsorted and the sorted rows, and what sorts them.
constexpr std::size_t chunk_workspace_size = 4 * chunk_input_size;
// A batch that fits one table of the storage spares it writing the fragments.
constexpr std::size_t min_batch_size = std::size_t{8} << 20U;
constexpr std::size_t max_batch_size = std::size_t{48} << 20U;
// Row numbers start again here, with a new batch.
constexpr std::uint64_t max_row_number = std::uint64_t{1} << 31U;

void visit_row_expressions(const WritePlan& plan, const CopyRowParser& parser,
                           StandaloneExpressionVisitor visit) {
  parser.visit_expressions(visit);
  if (plan.generated_columns) {
    plan.generated_columns->visit_expressions(visit);
  }
  for (const WritePlan::Check& check : plan.checks) {
    visit(check.expression);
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
  // The entry of an expression may pin a time zone, which is a write of its own.
  const auto is_loadable = [&](const Index& index) {
    const std::string prefix = make_storage_prefix(index.storage_id);
    return !index.has_expressions() &&
           !transaction.has_written_in({prefix, get_prefix_end(prefix)});
  };
  // A worker has no catalog for the constraints of a domain or the fields of a row.
  bool requires_session =
      plan.triggers != nullptr || std::ranges::any_of(table.columns, [](const Column& column) {
        return column.type.domain_oid != 0 || is_composite_type(get_scalar_type(column.type));
      });
  visit_row_expressions(plan, parser, [&](const StandaloneExpression& expression) {
    requires_session |= expression.root->calls_routine;
  });
  return !requires_session && plan.outgoing_foreign_keys.empty() &&
         table.list_pending_oids().empty() && std::ranges::all_of(table.indexes, is_loadable) &&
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
    uses_workers_ &= expression.volatility != Volatility::volatile_call;
    visit_expression(*expression.root,
                     [&](const Expression& part) { certify_enum_labels(part.type); });
  });
  // Certifies the earliest deadline that the workers can compute.
  if (const std::optional<RowExpiry>& expiry = plan.table->expiry; expiry && !expiry->column) {
    std::ignore = compute_row_deadline(expiry, {}, context);
  }
}

BulkLoader::~BulkLoader() = default;

void BulkLoader::add_record(CopyRecord record) {
  if (!open_chunk_) {
    open_chunk_ = std::make_unique<CopyChunk>();
    open_chunk_->input.reserve(chunk_input_size + chunk_input_size / 16);
  }
  open_chunk_->add_record(record);
  if (open_chunk_->input.size() >= chunk_input_size ||
      open_chunk_->record_count == max_chunk_record_count) {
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
          !workspace.try_reserve_workspace(inserter_.get_memory_pool(), chunk_workspace_size))) {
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
    store_batches(get_batch_size());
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
  return row_count_;
}

void BulkLoader::insert_collected_rows() {
  if (storage_) {
    store_batches(0);
    wait_for_batch();
  } else if (const auto duplicate = inserter_.insert_rows(
                 list_segments(collected_chunks_),
                 {.check_interrupts = context_.evaluation->check_interrupts})) {
    // The error depends on that key.
    std::ignore = context_.transaction->contains(duplicate->key, constraint_read_mode);
    context_.transaction->get_locks().record_conflicting_key(duplicate->key);
    throw_duplicate(collected_chunks_, *duplicate);
  }
}

std::size_t BulkLoader::get_batch_size() const {
  return std::clamp(inserter_.get_memory_pool().capacity / 10, min_batch_size, max_batch_size);
}

void BulkLoader::store_batches(std::size_t min_size) {
  while (!collected_chunks_.empty() && collected_size_ >= min_size) {
    wait_for_batch();
    std::size_t size = 0;
    do {
      size += batch_chunks_.emplace_back(std::move(collected_chunks_.front()))->get_encoded_size();
      collected_chunks_.pop_front();
    } while (size < get_batch_size() && !collected_chunks_.empty() &&
             collected_chunks_.front()->first_row_number > batch_chunks_.back()->first_row_number);
    collected_size_ -= std::min(size, collected_size_);
    storage_->start_batch(list_segments(batch_chunks_));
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
      plan_.decoder.decode_row(rows.get_key(row_index), rows.get_put(row_index).value, row);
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
