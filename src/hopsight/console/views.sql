-- The views of `hopsight query`, over what sql.py provides: _seals, _feed and _target.
SET TimeZone = 'UTC';

CREATE MACRO _outcome(code) AS
    ['answered', 'host_timeout', 'network_timeout', 'insufficient_evidence'][code + 1];

CREATE MACRO _total(code, "count", usual, outcomes) AS
    CASE WHEN usual = code THEN "count" - len(outcomes) ELSE 0 END + len(list_filter(outcomes, lambda o: o = code));

CREATE VIEW batches AS
SELECT archived_at, batch AS first_probe_id, "count" AS probes,
    _total(0, "count", usual, outcomes) AS answered,
    _total(1, "count", usual, outcomes) AS host_timeout,
    _total(2, "count", usual, outcomes) AS network_timeout,
    _total(3, "count", usual, outcomes) AS insufficient_evidence
FROM _seals;

-- A seal lists only its exceptions. These two give the probes that it lists, and those that it does not.
CREATE VIEW _listed AS
SELECT archived_at, batch, plan, unnest(exceptions)::BIGINT AS at_index, unnest(outcomes) AS code FROM _seals;

CREATE VIEW _unlisted AS
SELECT archived_at, batch, plan, unnest(range(gap_start, gap_end)) AS at_index, usual AS code
FROM (
    SELECT archived_at, batch, plan, usual,
        unnest(list_prepend(0, list_transform(exceptions, lambda i: i::BIGINT + 1))) AS gap_start,
        unnest(list_append(exceptions, "count"))::BIGINT AS gap_end
    FROM _seals
);

CREATE MACRO _probes(least_code) AS TABLE
SELECT archived_at, probe_id, outcome, target.prober, target.host, target.tor, target.marked
FROM (
    SELECT archived_at, batch + at_index::UBIGINT AS probe_id, _outcome(code) AS outcome,
        _target(plan, at_index) AS target
    FROM (FROM _listed UNION ALL FROM _unlisted)
    WHERE code >= least_code
);

CREATE VIEW outcomes AS FROM _probes(0);

-- The filter is on the stored code, so the answered probes are never spelt out.
CREATE VIEW unanswered AS FROM _probes(1);

CREATE VIEW alert_events AS
SELECT to_timestamp((event ->> 'at')::DOUBLE) AS "time", event ->> 'switch' AS switch, (event ->> 'seq')::INT AS seq,
    event ->> 'state' AS state, event ->> 'kind' AS kind, event ->> 'direction' AS direction,
    (event ->> 'chip')::INT AS chip, event ->> 'peer' AS peer, (event ->> '$.loss.estimate')::DOUBLE AS loss,
    event ->> 'by' AS acknowledged_by, event ->> 'note' AS note
FROM _feed;

CREATE VIEW alerts AS
SELECT switch, min(seq) AS seq, arg_max(state, seq) AS state,
    first(COLUMNS(['kind', 'direction', 'chip', 'peer', 'loss']) ORDER BY seq),
    max("time") FILTER (state = 'firing') AS fired_at,
    max("time") FILTER (state = 'acknowledged') AS acknowledged_at,
    max("time") FILTER (state = 'resolved') AS resolved_at,
    max(acknowledged_by) AS acknowledged_by, max(note) AS note
FROM (
    SELECT *, max(seq) FILTER (state = 'firing') OVER (PARTITION BY switch ORDER BY seq) AS firing_seq
    FROM alert_events
)
GROUP BY switch, firing_seq;

CREATE VIEW evidence AS
SELECT switch, seq, (probe ->> 'probe_id')::UBIGINT AS probe_id, probe ->> 'leg' AS leg,
    probe ->> 'last_seen' AS last_seen, probe ->> 'next' AS next
FROM (
    SELECT event ->> 'switch' AS switch, (event ->> 'seq')::INT AS seq, unnest(event -> '$.evidence[*]') AS probe
    FROM _feed
    WHERE (event ->> 'state') = 'firing'
);
