-- A build service: ${row_count} jobs in ${row_count} / 5 pipelines over a year, skewed by project, branch and outcome.
CREATE TABLE organizations (id int PRIMARY KEY, path text NOT NULL UNIQUE, tier text NOT NULL);
CREATE TABLE projects (id int PRIMARY KEY, organization_id int NOT NULL, name text NOT NULL, visibility smallint NOT NULL, is_archived boolean NOT NULL, UNIQUE (organization_id, name));
CREATE TABLE accounts (id int PRIMARY KEY, login text NOT NULL UNIQUE, is_bot boolean NOT NULL);
CREATE TABLE grants (account_id int, project_id int, level smallint NOT NULL, PRIMARY KEY (account_id, project_id));
CREATE INDEX ON grants (project_id);
CREATE TABLE runners (id int PRIMARY KEY, pool text NOT NULL, contacted_at timestamptz NOT NULL);
CREATE TABLE pipelines (id bigint PRIMARY KEY, project_id int NOT NULL, account_id int NOT NULL, branch text NOT NULL, revision text NOT NULL,
  outcome text NOT NULL, started_at timestamptz NOT NULL, seconds int);
CREATE INDEX ON pipelines (project_id, branch, id DESC);
CREATE INDEX ON pipelines (project_id, outcome);
CREATE INDEX ON pipelines (account_id, started_at);
CREATE INDEX ON pipelines (revision);
CREATE INDEX ON pipelines (started_at);
CREATE TABLE jobs (id bigint PRIMARY KEY, pipeline_id bigint NOT NULL, project_id int NOT NULL, runner_id int, name text NOT NULL, outcome text NOT NULL,
  is_retried boolean NOT NULL, options jsonb NOT NULL, queued_at timestamptz NOT NULL, finished_at timestamptz);
CREATE INDEX ON jobs (pipeline_id);
CREATE INDEX ON jobs (project_id, id);
CREATE INDEX ON jobs (runner_id, finished_at);
CREATE INDEX ON jobs (queued_at) WHERE outcome IN ('pending', 'running');
CREATE TABLE artifacts (id bigint PRIMARY KEY, job_id bigint NOT NULL, kind smallint NOT NULL, byte_count bigint NOT NULL, expires_at timestamptz, UNIQUE (job_id, kind));
CREATE INDEX ON artifacts (expires_at);
CREATE TABLE deployments (id int PRIMARY KEY, job_id bigint NOT NULL, project_id int NOT NULL, environment text NOT NULL, deployed_at timestamptz NOT NULL);
CREATE INDEX ON deployments (project_id, environment, deployed_at);
CREATE INDEX ON deployments (job_id);
INSERT INTO organizations SELECT i, 'org' || i, CASE WHEN i % 50 = 1 THEN 'premium' ELSE 'free' END FROM generate_series(1, 2000) i;
INSERT INTO projects SELECT i, 1 + floor(2000 * (i * 7919 % 20011 / 20011::float8) ^ 3), 'project-' || md5(i::text)::char(8), i % 3 * 10, i % 23 = 0 FROM generate_series(1, 20000) i;
INSERT INTO accounts SELECT i, 'login' || i, i <= 3 FROM generate_series(1, 30000) i;
INSERT INTO grants SELECT DISTINCT i, 1 + (i * 31 + n * n * 17) % 20000, 10 + i % 4 * 10 FROM generate_series(1, 30000) i, generate_series(1, 2 + 2000 / i) n;
INSERT INTO runners SELECT i, CASE WHEN i % 100 = 0 THEN 'gpu' ELSE 'shared' END, timestamptz '2026-01-01' - i % 37 * interval '1 hour' FROM generate_series(1, 600) i;
