-- The views of `hopsight query`, over what sql.py provides: _seals, _outcomes, _unanswered and _feed.
SET TimeZone = 'UTC';

CREATE MACRO _total(code, "count", usual, outcomes) AS
    CASE WHEN usual = code THEN "count" - len(outcomes) ELSE 0 END + len(list_filter(outcomes, lambda o: o = code));

CREATE VIEW batches AS
SELECT archived_at, batch AS first_probe_id, "count" AS probes,
    _total(0, "count", usual, outcomes) AS answered,
    _total(1, "count", usual, outcomes) AS host_timeout,
    _total(2, "count", usual, outcomes) AS network_timeout,
    _total(3, "count", usual, outcomes) AS insufficient_evidence
FROM _seals;

CREATE VIEW outcomes AS FROM _outcomes;

CREATE VIEW unanswered AS FROM _unanswered;

CREATE VIEW _events AS
SELECT to_timestamp((event ->> 'at')::DOUBLE) AS "time", event ->> 'switch' AS switch, (event ->> 'seq')::INT AS seq,
    event ->> 'state' AS state, event ->> 'kind' AS kind, event ->> 'direction' AS direction,
    (event ->> 'chip')::INT AS chip, event ->> 'peer' AS peer, (event ->> '$.loss.estimate')::DOUBLE AS loss,
    coalesce(event ->> 'severity', 'critical') AS severity, event ->> 'interface' AS interface,
    (event ->> 'servers_affected')::INT AS servers_affected, event ->> 'traffic_class' AS traffic_class,
    (event ->> 'large_packets')::BOOLEAN AS large_packets,
    (event ->> 'congestion_ruled_out')::BOOLEAN AS congestion_ruled_out,
    event ->> 'by' AS acknowledged_by, event ->> 'note' AS note,
    (event ->> 'page')::INT AS page, event ->> 'grew' AS grew, (event -> 'bundle')::VARCHAR[] AS bundle,
    (event -> 'peer_interfaces')::VARCHAR[] AS peer_interfaces,
    list_transform(
        CASE WHEN json_array_length(event -> 'parts') > 0 THEN (event -> '$.parts[*]') ELSE [event::JSON] END,
        lambda part: {
            kind: part ->> 'kind', peer: part ->> 'peer', interface: part ->> 'interface', chip: (part ->> 'chip')::INT,
            loss: (part ->> '$.loss.estimate')::DOUBLE, servers_affected: (part ->> 'servers_affected')::INT
        }
    ) AS parts,
    summary, is_raised, is_worst, alert, event
FROM _feed;

CREATE VIEW alert_events AS SELECT * EXCLUDE (is_raised, is_worst, alert, event) FROM _events;

-- `alert_seq` is the alert's firing event. After a restore, two alerts of one switch can have the same.
CREATE VIEW _steps AS
SELECT *, state IN ('firing', 'updated') AS claims,
    max(seq) FILTER (state = 'firing') OVER (PARTITION BY alert) AS alert_seq
FROM _events
WHERE alert IS NOT NULL;

-- An alert is what it last claimed, and then what it claimed at its worst. An acknowledgement stands until it grows.
CREATE VIEW alerts AS
SELECT switch, alert_seq AS seq,
    CASE WHEN bool_or(state = 'resolved') THEN 'resolved' WHEN bool_or(stands) THEN 'acknowledged' ELSE 'firing' END AS state,
    last(COLUMNS([
        'severity', 'kind', 'direction', 'chip', 'peer', 'interface', 'traffic_class', 'large_packets',
        'congestion_ruled_out', 'servers_affected', 'loss'
    ]) ORDER BY step.seq) FILTER (claims),
    max(loss) FILTER (claims) AS worst_loss,
    bool_or(claims AND severity = 'critical') AS was_critical,
    count(*) FILTER (state = 'updated') AS updates,
    max("time") FILTER (state = 'firing') AS fired_at,
    max("time") FILTER (stands) AS acknowledged_at,
    max("time") FILTER (state = 'resolved') AS resolved_at,
    max(acknowledged_by) FILTER (stands) AS acknowledged_by, max(note) FILTER (stands) AS note,
    last(COLUMNS(['page', 'bundle', 'peer_interfaces', 'parts']) ORDER BY step.seq) FILTER (claims),
    max(kind) FILTER (is_worst) AS worst_kind, max(servers_affected) FILTER (is_worst) AS worst_servers_affected,
    max(summary) FILTER (is_worst) AS worst, max("time") FILTER (is_worst) AS worst_at
FROM (
    SELECT *, state = 'acknowledged' AND seq > max(seq) FILTER (is_raised) OVER (PARTITION BY alert) AS stands
    FROM _steps
) AS step
GROUP BY switch, alert_seq, alert;

-- `seq` is the alert's, as in `alerts`. `event_seq` is the first of its events to list the probe.
CREATE VIEW evidence AS
SELECT switch, alert_seq AS seq, min(listed.seq) AS event_seq, (probe ->> 'probe_id')::UBIGINT AS probe_id,
    probe ->> 'leg' AS leg, probe ->> 'last_seen' AS last_seen, probe ->> 'next' AS next,
    (probe -> 'link')::VARCHAR[] AS link
FROM (
    SELECT switch, seq, alert_seq,
        unnest(list_concat((event -> '$.evidence[*]'), (event -> '$.parts[*].evidence[*]'))) AS probe
    FROM _steps
    WHERE claims
) AS listed
GROUP BY ALL;
