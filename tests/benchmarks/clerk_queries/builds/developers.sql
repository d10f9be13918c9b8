-- pipelines of the largest project
SELECT p.*, a.login FROM pipelines p JOIN accounts a ON a.id = p.account_id WHERE p.project_id = {1} ORDER BY p.id DESC LIMIT 20;
-- pipelines of a mid-sized project
SELECT p.*, a.login FROM pipelines p JOIN accounts a ON a.id = p.account_id WHERE p.project_id = {25} ORDER BY p.id DESC LIMIT 20;
-- pipelines by a project's path
SELECT p.id FROM pipelines p JOIN projects r ON r.id = p.project_id JOIN organizations o ON o.id = r.organization_id WHERE o.path = {'org124'} AND r.name = {'project-c4ca4238'} AND p.outcome IN ({'failed'}, {'cancelled'}) ORDER BY p.id DESC LIMIT 20;
-- pipelines of an organization
SELECT p.id, r.name FROM pipelines p JOIN projects r ON r.id = p.project_id WHERE r.organization_id = {1} AND NOT r.is_archived ORDER BY p.started_at DESC LIMIT 20;
-- pipelines that an account may see
SELECT p.id FROM pipelines p WHERE EXISTS (SELECT 1 FROM grants g WHERE g.project_id = p.project_id AND g.account_id = {40} AND g.level >= {10}) ORDER BY p.id DESC LIMIT 20;
-- projects that an account may see
SELECT r.id, r.name FROM projects r WHERE (r.visibility = {20} OR EXISTS (SELECT 1 FROM grants g WHERE g.project_id = r.id AND g.account_id = {2})) AND r.name ILIKE {'%ab%'} ORDER BY r.name LIMIT 20;
-- capped count for the paginator
SELECT count(*) FROM (SELECT 1 FROM jobs WHERE project_id = {1} AND outcome = {'failed'} LIMIT 1001) s;
-- tabs of a project
SELECT outcome, count(*) FROM pipelines WHERE project_id = {1} GROUP BY 1;
-- latest green of a branch
SELECT id FROM pipelines WHERE project_id = {2} AND branch = {'main'} AND outcome = {'passed'} ORDER BY id DESC LIMIT 1;
-- latest per branch, distinct on
SELECT DISTINCT ON (branch) branch, id, outcome FROM pipelines WHERE project_id = {2} ORDER BY branch, id DESC LIMIT 50;
-- latest per branch, by its maximum
SELECT id, outcome FROM pipelines WHERE id IN (SELECT max(id) FROM pipelines WHERE project_id = {3} GROUP BY branch) ORDER BY id DESC LIMIT 20;
-- badges of an organization
SELECT r.name, l.outcome FROM projects r LEFT JOIN LATERAL (SELECT outcome FROM pipelines WHERE project_id = r.id AND branch = {'main'} ORDER BY id DESC LIMIT 1) l ON true WHERE r.organization_id = {2};
-- branch autocomplete
SELECT DISTINCT branch FROM pipelines WHERE project_id = {1} AND branch LIKE {'topic-2%'} ORDER BY 1 LIMIT 10;
-- by short revision or branch
SELECT id FROM pipelines WHERE project_id = {1} AND (revision LIKE {'c4c%'} OR branch = {'topic-50-3'}) ORDER BY id DESC LIMIT 20;
-- preloaded jobs of a page
SELECT j.*, u.pool FROM jobs j LEFT JOIN runners u ON u.id = j.runner_id WHERE j.pipeline_id IN (SELECT id FROM pipelines WHERE project_id = {4} ORDER BY id DESC LIMIT 20) AND NOT j.is_retried;
-- keyset page of jobs
SELECT id, name FROM jobs WHERE project_id = {1} AND id < {500000} AND outcome = {'cancelled'} ORDER BY id DESC LIMIT 30;
-- offset page of jobs
SELECT j.id, p.branch FROM jobs j JOIN pipelines p ON p.id = j.pipeline_id WHERE j.project_id = {1} ORDER BY j.id DESC LIMIT 30 OFFSET {3000};
-- the queue
SELECT j.id FROM jobs j JOIN projects r ON r.id = j.project_id JOIN organizations o ON o.id = r.organization_id WHERE j.outcome = {'pending'} AND NOT r.is_archived ORDER BY o.tier DESC, j.queued_at, j.id LIMIT 10;
-- fair queue
SELECT j.id FROM jobs j LEFT JOIN (SELECT project_id, count(*) n FROM jobs WHERE outcome = 'running' GROUP BY 1) b ON b.project_id = j.project_id WHERE j.outcome = {'pending'} ORDER BY coalesce(b.n, 0), j.id LIMIT 10;
-- idle runners
SELECT u.id FROM runners u WHERE NOT EXISTS (SELECT 1 FROM jobs j WHERE j.runner_id = u.id AND j.outcome = {'running'});
-- last job of each runner
SELECT u.id, (SELECT max(finished_at) FROM jobs WHERE runner_id = u.id) FROM runners u WHERE u.contacted_at > {'2025-12-31 12:00'};
-- jobs of a pool
SELECT j.id FROM jobs j JOIN runners u ON u.id = j.runner_id WHERE u.pool = {'gpu'} AND j.finished_at IS NOT NULL ORDER BY j.finished_at DESC, j.id LIMIT 20;
-- jobs per hour of a day
SELECT date_trunc('hour', finished_at), count(*) FROM jobs WHERE finished_at >= {'2025-11-11'} AND finished_at < {'2025-11-12'} GROUP BY 1 ORDER BY 1;
-- success rate per week
SELECT date_trunc('week', started_at), round(avg((outcome = 'passed')::int), 3) FROM pipelines WHERE project_id = {1} AND branch = {'main'} AND started_at >= {'2025-07-01'} GROUP BY 1 ORDER BY 1;
-- slowest pipelines of a month
SELECT id, seconds FROM pipelines WHERE started_at >= {'2025-11-01'} AND started_at < {'2025-12-01'} AND seconds IS NOT NULL ORDER BY seconds DESC, id LIMIT 10;
-- duration percentiles
SELECT j.name, percentile_disc(0.95) WITHIN GROUP (ORDER BY j.finished_at - j.queued_at) FROM jobs j JOIN pipelines p ON p.id = j.pipeline_id WHERE p.project_id = {2} AND p.branch = {'main'} GROUP BY 1;
-- minutes of paying organizations
SELECT o.path, sum(p.seconds) / 60 FROM organizations o JOIN projects r ON r.organization_id = o.id JOIN pipelines p ON p.project_id = r.id WHERE o.tier = {'premium'} AND p.started_at >= {'2025-12-01'} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
-- most active people
SELECT a.login, count(*) FROM pipelines p JOIN accounts a ON a.id = p.account_id WHERE NOT a.is_bot AND p.started_at >= {'2025-12-20'} GROUP BY a.id ORDER BY 2 DESC, 1 LIMIT 10;
-- a bot's failures
SELECT p.id FROM pipelines p JOIN accounts a ON a.id = p.account_id WHERE a.login = {'login1'} AND p.outcome = {'failed'} ORDER BY p.started_at DESC LIMIT 20;
-- flaky jobs
SELECT j.name, count(*) FROM jobs j WHERE j.project_id = {3} AND j.is_retried AND EXISTS (SELECT 1 FROM pipelines p WHERE p.id = j.pipeline_id AND p.outcome = {'passed'}) GROUP BY 1;
-- first failure after a success
SELECT id FROM (SELECT id, outcome, lag(outcome) OVER (ORDER BY id) previous FROM pipelines WHERE project_id = {5} AND branch = {'main'}) s WHERE outcome = {'failed'} AND previous = {'passed'} ORDER BY id DESC LIMIT 5;
-- jobs with an image
SELECT id FROM jobs WHERE project_id = {6} AND options @> '{"image": "image7"}' ORDER BY id DESC LIMIT 20;
-- storage of a project
SELECT a.kind, sum(a.byte_count) FROM artifacts a JOIN jobs j ON j.id = a.job_id WHERE j.project_id = {7} GROUP BY 1;
-- next batch of expired artifacts
SELECT a.id FROM artifacts a WHERE a.expires_at < {'2025-06-01'} AND NOT EXISTS (SELECT 1 FROM deployments d WHERE d.job_id = a.job_id) ORDER BY a.expires_at, a.id LIMIT 500;
-- largest kept artifacts
SELECT a.id, r.name FROM artifacts a JOIN jobs j ON j.id = a.job_id JOIN projects r ON r.id = j.project_id WHERE a.expires_at IS NULL ORDER BY a.byte_count DESC, a.id LIMIT 10;
-- latest artifact of a branch
SELECT a.id FROM artifacts a JOIN jobs j ON j.id = a.job_id JOIN pipelines p ON p.id = j.pipeline_id WHERE p.project_id = {1} AND p.branch = {'main'} AND p.outcome = {'passed'} AND j.name = {'package'} AND a.kind = {1} ORDER BY p.id DESC LIMIT 1;
-- current deployments of an organization
SELECT * FROM (SELECT d.project_id, d.environment, d.job_id, row_number() OVER (PARTITION BY d.project_id, d.environment ORDER BY d.deployed_at DESC) n FROM deployments d JOIN projects r ON r.id = d.project_id WHERE r.organization_id = {3}) s WHERE n = {1};
-- deployments per day with gaps
SELECT day, (SELECT count(*) FROM deployments WHERE project_id = {1} AND environment = {'production'} AND deployed_at >= day AND deployed_at < day + interval '1 day') FROM generate_series({'2025-11-01'}::timestamptz, {'2025-11-30'}, '1 day') day;
-- who deployed to production
SELECT d.deployed_at, a.login, p.revision FROM deployments d JOIN jobs j ON j.id = d.job_id JOIN pipelines p ON p.id = j.pipeline_id JOIN accounts a ON a.id = p.account_id WHERE d.project_id IN ({1}, {2}, {3}) AND d.environment = {'production'} ORDER BY d.deployed_at DESC LIMIT 20;
-- dormant projects
SELECT count(*) FROM projects r WHERE r.organization_id <= {5} AND r.id NOT IN (SELECT project_id FROM pipelines WHERE started_at > {'2025-10-01'});
-- members of an organization
SELECT a.login, max(g.level) FROM accounts a JOIN grants g ON g.account_id = a.id JOIN projects r ON r.id = g.project_id WHERE r.organization_id = {1} GROUP BY a.login ORDER BY a.login LIMIT 20;
