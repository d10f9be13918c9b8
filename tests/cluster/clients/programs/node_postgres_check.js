// Exercises node-postgres against the node that the PG* environment variables name.
const assert = require('node:assert/strict');
const { Client, Pool } = require('pg');
const Cursor = require('pg-cursor');

async function runChecks() {
  const client = new Client({ ssl: { rejectUnauthorized: false } });
  await client.connect();
  await client.query(`CREATE TABLE node_parcels (id int PRIMARY KEY, n int, tags text[],
                                                 details jsonb, seen timestamptz, label bytea)`);
  const row = { id: 1, n: 0, tags: ['a', 'b,"c"'], details: { weight: 1.5 },
                seen: new Date('2024-05-06T07:08:09.123Z'), label: Buffer.from([0, 255]) };
  await client.query('INSERT INTO node_parcels VALUES ($1, $2, $3, $4, $5, $6)', Object.values(row));
  for (let index = 0; index < 3; ++index) {
    const text = 'SELECT * FROM node_parcels WHERE id = ANY($1)';
    assert.deepEqual((await client.query({ name: 'find', text, values: [[1, 2]] })).rows, [row]);
  }
  await assert.rejects(client.query('INSERT INTO node_parcels (id) VALUES ($1)', [1]),
                       { code: '23505', constraint: 'node_parcels_pkey' });

  const cursor = client.query(new Cursor('SELECT generate_series(1, $1::int)', [250]));
  for (const expectedCount of [100, 100, 50, 0]) {
    assert.equal((await cursor.read(100)).length, expectedCount);
  }
  await client.end();

  const pool = new Pool({ max: 8 });
  const increment = 'UPDATE node_parcels SET n = n + $1 RETURNING n';
  const results = await Promise.all(Array.from({ length: 200 }, () => pool.query(increment, [1])));
  assert.equal(new Set(results.map((result) => result.rows[0].n)).size, 200);
  await pool.end();
}

runChecks().then(() => console.log('passed'));
