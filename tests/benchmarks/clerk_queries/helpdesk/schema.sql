-- A multi-tenant help desk with composite, partial and covering indexes: ${row_count} / 2 tickets, skewed by tenant, agent and status.
CREATE TYPE ticket_status AS ENUM ('new', 'open', 'waiting', 'solved', 'spam');
CREATE TABLE tenants (id int PRIMARY KEY, slug text NOT NULL UNIQUE, plan text NOT NULL);
CREATE TABLE teams (id int PRIMARY KEY, tenant_id int NOT NULL, name text NOT NULL);
CREATE TABLE agents (id int PRIMARY KEY, tenant_id int NOT NULL, team_id int NOT NULL, name text NOT NULL, is_active boolean NOT NULL);
CREATE INDEX ON agents (tenant_id);
CREATE TABLE contacts (id uuid PRIMARY KEY, tenant_id int NOT NULL, email text NOT NULL, phone text, company text NOT NULL);
CREATE UNIQUE INDEX ON contacts (tenant_id, lower(email));
CREATE INDEX ON contacts (phone);
CREATE TABLE tickets (id bigint PRIMARY KEY, tenant_id int NOT NULL, contact_id uuid NOT NULL, agent_id int, status ticket_status NOT NULL,
  priority smallint NOT NULL, subject text NOT NULL, is_escalated boolean NOT NULL, created_at timestamptz NOT NULL, solved_at timestamptz, due_at timestamptz);
CREATE INDEX ON tickets (tenant_id, created_at DESC);
CREATE INDEX ON tickets (tenant_id, status, priority);
CREATE INDEX ON tickets (priority, id);
CREATE INDEX ON tickets (contact_id);
CREATE INDEX ON tickets (agent_id, solved_at);
CREATE INDEX ON tickets (due_at) WHERE solved_at IS NULL;
CREATE INDEX ON tickets (is_escalated);
CREATE TABLE messages (id bigint PRIMARY KEY, ticket_id bigint NOT NULL, agent_id int, is_public boolean NOT NULL, body text NOT NULL, sent_at timestamptz NOT NULL);
CREATE INDEX ON messages (ticket_id, sent_at);
CREATE INDEX ON messages (agent_id);
CREATE TABLE tags (id int PRIMARY KEY, name text NOT NULL UNIQUE);
CREATE TABLE ticket_tags (ticket_id bigint, tag_id int, PRIMARY KEY (ticket_id, tag_id));
CREATE INDEX ON ticket_tags (tag_id);
CREATE TABLE charges (id bigint PRIMARY KEY, tenant_id int NOT NULL, ticket_id bigint NOT NULL, day date NOT NULL, amount numeric(9, 2) NOT NULL, memo text NOT NULL);
CREATE INDEX ON charges (tenant_id, day, amount);
CREATE INDEX ON charges (ticket_id);
CREATE VIEW ticket_rows AS SELECT t.id, t.tenant_id, t.status, t.created_at, upper(t.subject) AS title,
  (SELECT count(*) FROM messages m WHERE m.ticket_id = t.id) AS message_count FROM tickets t WHERE t.status <> 'spam';
CREATE VIEW timeline AS SELECT id AS ticket_id, id * 8 AS position, 'ticket' AS kind FROM tickets UNION ALL SELECT ticket_id, id, 'message' FROM messages;
INSERT INTO tenants SELECT i, 'tenant-' || i, CASE WHEN i <= 5 THEN 'enterprise' WHEN i % 4 = 0 THEN 'team' ELSE 'free' END FROM generate_series(1, 500) i;
INSERT INTO teams SELECT i, 1 + (i - 1) / 2, 'Team ' || i FROM generate_series(1, 1000) i;
INSERT INTO agents SELECT i, 1 + (i - 1) / 10, 1 + (i - 1) / 5, 'Agent ' || i, i % 10 <> 0 FROM generate_series(1, 5000) i;
INSERT INTO contacts SELECT md5(i::text)::uuid, 1 + floor(500 * ((i - 0.5) / 100000) ^ 4), 'Person' || i || '@example.com',
  CASE WHEN i % 3 > 0 THEN '+1' || 2000000000 + i::int8 * 79193 % 999999937 END, 'Company ' || i / 20 FROM generate_series(1, 100000) i;
INSERT INTO tags SELECT i, 'tag' || i FROM generate_series(1, 300) i;
