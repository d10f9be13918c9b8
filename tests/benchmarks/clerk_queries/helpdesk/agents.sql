-- inbox of the largest tenant
SELECT t.id, t.subject, c.email, a.name, e.name FROM tickets t JOIN contacts c ON c.id = t.contact_id LEFT JOIN agents a ON a.id = t.agent_id LEFT JOIN teams e ON e.id = a.team_id WHERE t.tenant_id = {1} AND t.status IN ({'new'}, {'open'}) ORDER BY t.created_at DESC LIMIT 50;
-- inbox by tenant slug
SELECT t.id, t.subject FROM tickets t JOIN tenants n ON n.id = t.tenant_id WHERE n.slug = {'tenant-1'} AND t.status = {'waiting'} ORDER BY t.created_at DESC LIMIT 25;
-- keyset page by priority
SELECT id, subject FROM tickets WHERE (priority, id) > ({1}, {400000}) ORDER BY priority, id LIMIT 50;
-- keyset page written with OR
SELECT id, subject FROM tickets WHERE priority < {2} OR (priority = {2} AND id < {30000}) ORDER BY priority DESC, id DESC LIMIT 50;
-- two lists on one index
SELECT count(*) FROM tickets WHERE tenant_id IN ({1}, {2}, {3}) AND status IN ({'new'}, {'waiting'});
-- distinct page over a tag join
SELECT DISTINCT t.* FROM tickets t JOIN ticket_tags x ON x.ticket_id = t.id WHERE t.tenant_id = {1} AND x.tag_id IN ({1}, {2}) ORDER BY t.created_at DESC LIMIT 20;
-- annotated page grouped by two tables
SELECT t.id, t.subject, c.email, count(m.id) FROM tickets t JOIN contacts c ON c.id = t.contact_id LEFT JOIN messages m ON m.ticket_id = t.id GROUP BY t.id, c.email ORDER BY t.id DESC LIMIT 20;
-- tickets with both tags
SELECT ticket_id FROM ticket_tags x JOIN tags g ON g.id = x.tag_id WHERE g.name IN ({'tag40'}, {'tag1'}) GROUP BY 1 HAVING count(*) = {2} ORDER BY 1 DESC LIMIT 20;
-- tickets with a rare tag by name
SELECT t.id FROM tickets t WHERE t.tenant_id = {1} AND EXISTS (SELECT 1 FROM ticket_tags x JOIN tags g ON g.id = x.tag_id WHERE x.ticket_id = t.id AND g.name = {'tag290'}) ORDER BY t.id DESC LIMIT 20;
-- answered late by an agent
SELECT t.id FROM tickets t WHERE EXISTS (SELECT 1 FROM messages m WHERE m.ticket_id = t.id AND m.agent_id = {1201} AND m.sent_at > t.created_at + interval '2 hours');
-- unanswered tickets
SELECT t.id FROM tickets t LEFT JOIN messages m ON m.ticket_id = t.id AND m.agent_id IS NOT NULL WHERE t.tenant_id = {2} AND t.status = {'open'} AND m.id IS NULL;
-- agents without tickets
SELECT a.id FROM agents a LEFT JOIN tickets t ON t.agent_id = a.id WHERE a.tenant_id <= {3} AND t.id IS NULL;
-- last message by self-join
SELECT m.ticket_id, m.body FROM tickets t JOIN messages m ON m.ticket_id = t.id LEFT JOIN messages later ON later.ticket_id = m.ticket_id AND later.sent_at > m.sent_at WHERE t.agent_id = {51} AND later.id IS NULL;
-- last message by subquery
SELECT t.id, m.body FROM tickets t JOIN messages m ON m.id = (SELECT id FROM messages WHERE ticket_id = t.id ORDER BY sent_at DESC LIMIT 1) WHERE t.tenant_id = {3} AND t.status = {'open'};
-- visibility rules across tables
SELECT t.id FROM tickets t JOIN agents a ON a.id = t.agent_id WHERE (t.tenant_id = {40} AND a.team_id = {79}) OR (t.tenant_id = {41} AND a.is_active);
-- repeated tenant in every alternative
SELECT id FROM tickets WHERE (tenant_id = {1} AND priority = {3}) OR (tenant_id = {1} AND agent_id = {2}) ORDER BY created_at DESC LIMIT 20;
-- overdue
SELECT id, due_at FROM tickets WHERE solved_at IS NULL AND due_at < {'2025-12-30'} AND tenant_id = {2} ORDER BY due_at LIMIT 30;
-- escalated, as an ORM writes it
SELECT id FROM tickets WHERE is_escalated IS TRUE AND solved_at IS NULL;
-- contact by email
SELECT c.id, count(t.id) FROM contacts c LEFT JOIN tickets t ON t.contact_id = c.id WHERE c.tenant_id = {1} AND lower(c.email) = lower({'PERSON77@example.com'}) GROUP BY c.id;
-- contact by email prefix
SELECT email FROM contacts WHERE tenant_id = {1} AND lower(email) LIKE {'person123%'} ORDER BY lower(email) LIMIT 10;
-- contact by phone, anchored pattern
SELECT email FROM contacts WHERE phone ~ {'^\+120012'};
-- contact by phone, ILIKE
SELECT email FROM contacts WHERE phone ILIKE {'+120012%'};
-- contact by phone, starts_with
SELECT email FROM contacts WHERE starts_with(phone, {'+120012'});
-- a tenant's bill from a covering index
SELECT date_trunc('month', day), sum(amount) FROM charges WHERE tenant_id = {2} AND day >= {'2025-04-01'} GROUP BY 1;
-- page of a view with a subquery
SELECT * FROM ticket_rows WHERE tenant_id = {4} ORDER BY title LIMIT 10;
-- newest of a view
SELECT max(id) FROM ticket_rows;
-- newest of a union view
SELECT max(ticket_id) FROM timeline;
-- timeline of a contact
SELECT l.* FROM timeline l JOIN tickets t ON t.id = l.ticket_id WHERE t.contact_id = md5({'77'})::uuid ORDER BY position;
-- count over an unused grouped join
SELECT count(*) FROM tickets t LEFT JOIN (SELECT ticket_id, count(*) n FROM messages GROUP BY 1) m ON m.ticket_id = t.id WHERE t.tenant_id = {2};
-- page with a total
SELECT id, count(*) OVER () FROM tickets WHERE tenant_id = {5} AND status = {'solved'} ORDER BY created_at DESC LIMIT 20 OFFSET {40};
-- ordered by the joined key
SELECT m.ticket_id, t.subject, m.body FROM tickets t JOIN messages m ON m.ticket_id = t.id WHERE t.priority = {2} AND m.is_public ORDER BY m.ticket_id DESC, m.id LIMIT 30;
-- joined through a third table's key
SELECT count(*) FROM ticket_tags x JOIN tickets t ON t.id = x.ticket_id JOIN charges g ON g.ticket_id = t.id WHERE x.tag_id = {200} AND g.amount > {45};
-- leaderboard of a week
SELECT a.name, count(*), avg(extract(epoch FROM t.solved_at - t.created_at)) FROM agents a JOIN tickets t ON t.agent_id = a.id WHERE a.tenant_id = {1} AND t.solved_at >= {'2025-11-03'} AND t.solved_at < {'2025-11-10'} GROUP BY a.id ORDER BY 2 DESC, 1;
-- tiles of a tenant
SELECT count(*) FILTER (WHERE status = {'open'}), count(*) FILTER (WHERE priority = {3}), count(*) FROM tickets WHERE tenant_id = {1};
-- median time to solve
SELECT date_trunc('week', created_at), percentile_cont(0.5) WITHIN GROUP (ORDER BY solved_at - created_at) FROM tickets WHERE tenant_id = {2} AND status = {'solved'} GROUP BY 1;
-- two latest per agent, lateral
SELECT a.id, t.id FROM agents a CROSS JOIN LATERAL (SELECT id FROM tickets WHERE agent_id = a.id AND solved_at IS NOT NULL ORDER BY solved_at DESC, id DESC LIMIT 2) t WHERE a.tenant_id <= {10};
-- first message per ticket, ranked
SELECT ticket_id, body FROM (SELECT ticket_id, body, rank() OVER (PARTITION BY ticket_id ORDER BY sent_at) r FROM messages WHERE ticket_id IN (SELECT id FROM tickets WHERE is_escalated)) s WHERE r = {1};
-- any waiting ticket of a plan
SELECT 1 FROM tickets t JOIN tenants n ON n.id = t.tenant_id WHERE n.plan = {'team'} AND t.status = {'new'} LIMIT 1;
-- tenants with recent activity
SELECT n.slug FROM tenants n WHERE n.id IN (SELECT tenant_id FROM tickets WHERE created_at > {'2025-12-30'}) AND n.plan <> {'free'};
-- filter after several left joins
SELECT t.id, m.body, g.name FROM tickets t LEFT JOIN messages m ON m.ticket_id = t.id LEFT JOIN ticket_tags x ON x.ticket_id = t.id LEFT JOIN tags g ON g.id = x.tag_id JOIN contacts c ON c.id = t.contact_id WHERE c.tenant_id = {1} AND c.company = {'Company 7'};
-- sorted by the agent's name
SELECT t.id, a.name FROM tickets t LEFT JOIN agents a ON a.id = t.agent_id WHERE t.tenant_id = {6} ORDER BY a.name, t.id LIMIT 25;
-- companies of a tenant
SELECT DISTINCT company FROM contacts WHERE tenant_id = {2} ORDER BY 1 LIMIT 50;
-- opened and solved per day
SELECT coalesce(o.day, s.day), o.n, s.n FROM (SELECT created_at::date AS day, count(*) n FROM tickets WHERE tenant_id = {3} AND created_at >= {'2025-12-01'} GROUP BY 1) o FULL JOIN (SELECT solved_at::date AS day, count(*) n FROM tickets WHERE tenant_id = {3} AND solved_at >= {'2025-12-01'} GROUP BY 1) s ON s.day = o.day;
-- batch of the large tenant
SELECT id FROM tickets WHERE tenant_id = {1} AND id > {250000} ORDER BY id LIMIT 1000;
