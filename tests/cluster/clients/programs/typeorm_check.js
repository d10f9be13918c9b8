// Synchronizes, migrates and uses a schema with TypeORM. The PG* variables name the server, and the
// argument its UUID extension. Prints the results, for comparison with those of PostgreSQL.
const { DataSource, EntitySchema, In, TableColumn } = require("typeorm");

const Depot = new EntitySchema({
  name: "depot",
  columns: {
    id: { type: "int", primary: true, generated: true },
    name: { type: "varchar", length: 40, unique: true },
  },
  relations: {
    parcels: { type: "one-to-many", target: "parcel", inverseSide: "depot", cascade: true },
  },
});

const Parcel = new EntitySchema({
  name: "parcel",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    status: { type: "enum", enum: ["accepted", "delivered"], default: "accepted" },
    weight: { type: "numeric", precision: 8, scale: 2, default: 1 },
    note: { type: "text", default: "none", comment: "For the driver" },
    tags: { type: "text", array: true, default: "{}" },
    details: { type: "jsonb", nullable: true },
    createdAt: { type: "timestamptz", createDate: true },
    deletedAt: { type: "timestamptz", deleteDate: true },
    version: { type: "int", version: true },
  },
  relations: { depot: { type: "many-to-one", target: "depot", onDelete: "CASCADE" } },
  indices: [{ columns: ["status", "createdAt"] }],
  checks: [{ expression: "weight > 0" }],
});

class AddRegion1700000000000 {
  up = (runner) =>
    runner.addColumn("depot", new TableColumn({ name: "region", type: "text", isNullable: true }));
  down = (runner) => runner.dropColumn("depot", "region");
}

async function runChecks() {
  const source = await new DataSource({
    type: "postgres",
    uuidExtension: process.argv[2],
    entities: [Depot, Parcel],
    migrations: [AddRegion1700000000000],
    synchronize: true,
  }).initialize();
  console.log("pending changes", (await source.driver.createSchemaBuilder().log()).upQueries);
  const [depots, parcels] = [source.getRepository(Depot), source.getRepository(Parcel)];
  const depot = await depots.save({
    name: "north",
    parcels: [{ weight: 2.5, tags: ["a", "b,c"], details: { size: 3 } }, { status: "delivered" }],
  });
  await source.transaction(async (manager) => {
    const where = { id: depot.parcels[0].id };
    const parcel = await manager.findOne(Parcel, { where, lock: { mode: "pessimistic_write" } });
    await manager.save(Parcel, { ...parcel, weight: 3 });
  });
  const [page, totalCount] = await parcels.findAndCount({
    relations: { depot: true },
    where: { status: In(["accepted", "delivered"]) },
    order: { weight: "DESC" },
    take: 1,
  });
  console.log(totalCount, page.map(({ id, createdAt, ...columns }) => columns));
  await parcels.softDelete({ status: "delivered" });
  await depots.upsert([{ name: "north" }, { name: "south" }], ["name"]);
  console.log(await parcels.count(), await depots.count(), (await source.runMigrations()).length);
  await source.undoLastMigration();
  await source.dropDatabase();
  await source.destroy();
  console.log("passed");
}

runChecks().catch((error) => {
  console.error(error);
  process.exit(1);
});
