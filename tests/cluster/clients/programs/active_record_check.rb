# Migrates, uses, dumps and reloads a schema with ActiveRecord. The PG* variables name the server.
# Prints the results, for comparison with those of PostgreSQL.
require "active_record"
require "tmpdir"

MIGRATIONS = {
  "1_create_tables" => <<~RUBY,
    enable_extension "pgcrypto"
    create_table :depots do |t|
      t.string :name, null: false, index: { unique: true }
      t.integer :parcels_count, default: 0, null: false
    end
    create_table :parcels, id: :uuid, comment: "One row per parcel" do |t|
      t.references :depot, foreign_key: { on_delete: :cascade }
      t.string :tags, array: true, default: []
      t.integer :stops, array: true
      t.decimal :weight, precision: 8, scale: 2
      t.interval :transit_time
      t.jsonb :details, default: {}
      t.binary :label
      t.integer :status, default: 0
      t.integer :lock_version, default: 0
      t.timestamps
    end
  RUBY
  "2_change_tables" => <<~RUBY,
    add_column :parcels, :fragile, :boolean, default: false, null: false
    add_column :depots, :code, :string, limit: 8, default: "new"
    rename_column :depots, :code, :region
    change_column_null :depots, :region, false
    add_index :parcels, %i[status created_at], order: { created_at: :desc }, where: "fragile"
    add_check_constraint :depots, "parcels_count >= 0", name: "count_check"
  RUBY
}.freeze

class Depot < ActiveRecord::Base
  has_many :parcels
end

class Parcel < ActiveRecord::Base
  attribute :transit_time, :interval
  belongs_to :depot, counter_cache: true
  enum status: %i[accepted delivered]
end

def print_error_class
  yield
rescue ActiveRecord::ActiveRecordError => error
  puts error.class
end

def dump_schema
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
end

def use_models
  depot = Depot.create!(name: "north")
  parcel = depot.parcels.create!(tags: ["a", "b,c"], stops: [1, 2], weight: 2.5, label: "\0\1",
                                 transit_time: 1.day + 90.minutes, details: { "size" => 3 })
  depot.parcels.create!(weight: 4, status: :delivered)
  p parcel.reload.attributes.except("id", "created_at", "updated_at")
  p Parcel.where("? = ANY (tags)", "a").pluck(:stops), Parcel.where(stops: [1, 2]).count
  p Depot.joins(:parcels).group(:name).sum(:weight), Parcel.delivered.exists?
  p Depot.eager_load(:parcels).order(:name).limit(1).map { |row| row.parcels.length }
  stale_parcel = Parcel.find(parcel.id)
  parcel.with_lock { parcel.update!(weight: 3) }
  print_error_class { stale_parcel.update!(weight: 5) }
  Depot.transaction do
    print_error_class { Depot.transaction(requires_new: true) { Depot.create!(name: "north") } }
    Depot.upsert_all([{ name: "north", region: "n" }, { name: "south", region: "s" }],
                     unique_by: :name)
  end
  p Depot.order(:name).pluck(:name, :region, :parcels_count), Parcel.find_each.count
  ActiveRecord::Base.connection.reset_pk_sequence!("depots")
end

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: "quorate")
ActiveRecord::Migration.verbose = false
Dir.mktmpdir do |directory|
  MIGRATIONS.each do |name, body|
    File.write("#{directory}/#{name}.rb",
               "class #{name[2..].camelize} < ActiveRecord::Migration[6.1]\ndef change\n#{body}end\nend")
  end
  migrations = ActiveRecord::MigrationContext.new(directory, ActiveRecord::SchemaMigration)
  migrations.migrate
  use_models
  schema = dump_schema
  puts schema.lines.grep_v(/extension|^#/)
  migrations.migrate(0)
  p ActiveRecord::Base.connection.tables.sort
  File.write("#{directory}/schema.rb", schema)
  load "#{directory}/schema.rb"
  raise "the reloaded schema differs" unless dump_schema == schema
end
puts "passed"
