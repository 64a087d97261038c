// Renders /api/v1/overview. Data enters the page only as text nodes and property values.
'use strict';

const POLL_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 15000;
// The page is marked as outdated while an answer takes longer than this.
const STALE_TIMEOUT_MS = POLL_INTERVAL_MS;
const BLOCK_SIZE = 65536;
const ELEVATED_RISK = 0.2;
const HIGH_RISK = 0.5;
const DENSE_DISK_COUNT = 600;
const MAXIMUM_LABELLED_DISK_COUNT = 50;
const MAXIMUM_DRAIN_ROWS = 200;
const MAXIMUM_FLASH_ROWS = 200;
const LATENCY_FIELDS = {read: 'read_p99_seconds', write: 'write_p99_seconds'};
const CATEGORY_LABELS = {
  low: 'low risk',
  elevated: `risk ≥ ${ELEVATED_RISK}`,
  high: `risk ≥ ${HIGH_RISK}`,
  draining: 'draining',
  drained: 'drained',
  offline: 'offline',
  failed: 'failed',
};

const collator = new Intl.Collator('en', {numeric: true});
// The grid is rebuilt only when `layoutKey` changes; otherwise only changed cells are touched.
const grid = {layoutKey: null, cells: new Map(), freeSpaceLabels: new Map()};
const renderedContent = new WeakMap();
let overview = null;
let selectedDiskId = null;
// The disk whose button regains the focus when the details close, and the id of the table or grid
// that has it. An update can replace the button itself.
let detailsOpener = null;
let detailsRequestCount = 0;
let updateTime = Date.now();

const findElement = (selector) => document.querySelector(selector);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createRow(...cells) {
  return createElement('tr', '', ...cells.map((cell) => createElement('td', '', cell)));
}

function createDiskButton(id, className, ...children) {
  const button = createElement('button', className, ...children);
  button.dataset.disk = id;
  return button;
}

const createMutedText = (text) => createElement('span', 'muted', text);

// Shows the parts of `text` between backquotes as commands.
const createAdvice = (text) => createElement('span', 'muted',
  ...text.split('`').map((part, index) => index % 2 ? createElement('code', '', part) : part));

// Keeps the nodes, and with them the focus and the text selection, while `data` is unchanged.
function renderIfChanged(selector, data, createChildren) {
  const element = findElement(selector);
  const content = JSON.stringify(data);
  if (renderedContent.get(element) === content) return;
  renderedContent.set(element, content);
  const listButtons = (id) => [...element.querySelectorAll('button')].filter((button) => button.dataset.disk === id);
  const focused = document.activeElement;
  const focusedIndex = listButtons(focused.dataset.disk).indexOf(focused);
  element.replaceChildren(...createChildren(data));
  const successor = listButtons(focused.dataset.disk)[focusedIndex];
  if (successor) successor.focus({preventScroll: true});
}

const formatCount = (count) => count.toLocaleString('en');
const formatClock = (date) => date.toLocaleTimeString('en-GB');
const roundForDisplay = (value) => Number(value.toPrecision(3));

function formatSize(bytes) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];
  const index = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${roundForDisplay(bytes / 1024 ** index)} ${units[index]}`;
}

function formatLatency(seconds) {
  if (seconds === 0) return '–';
  return seconds < 1 ? `${roundForDisplay(seconds * 1000)} ms` : `${roundForDisplay(seconds)} s`;
}

function formatDuration(seconds) {
  if (seconds < 60) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  if (seconds < 2 * 86400) return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds % 3600 / 60)} min`;
  return `${formatCount(Math.floor(seconds / 86400))} days`;
}

function formatEventTime(text) {
  const date = new Date(text);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? formatClock(date) : `${date.toLocaleDateString('sv')} ${formatClock(date)}`;
}

function getCompletedPercent(drain) {
  if (drain.total_extents === 0) return 100;
  return Math.floor(100 * (1 - drain.remaining_extents / drain.total_extents));
}

// Returns why no drain progresses, or an empty text. A pause does not stop a repair.
function getStopCause(status, isRepair = false) {
  if (status.extents_blocked > 0 && status.moves_active === 0) return 'blocked';
  return status.evacuation_paused && !isRepair ? 'paused' : '';
}

function describeRemainingTime(drain, stopCause, unknownText = 'waiting') {
  if (drain.remaining_extents === 0) return 'done';
  if (stopCause) return stopCause;
  return drain.remaining_seconds === null ? unknownText : formatDuration(drain.remaining_seconds);
}

function sumDrains(drains) {
  const sumValues = (getValue) => drains.reduce((sum, drain) => sum + getValue(drain), 0);
  const remainingCount = sumValues((drain) => drain.remaining_extents);
  const rate = sumValues((drain) => drain.remaining_seconds ? drain.remaining_extents / drain.remaining_seconds : 0);
  return {
    total_extents: sumValues((drain) => drain.total_extents),
    remaining_extents: remainingCount,
    remaining_seconds: rate > 0 ? Math.round(remainingCount / rate) : null,
  };
}

function getCategory(disk) {
  if (disk.state !== 'active') return disk.state;
  if (disk.risk >= HIGH_RISK) return 'high';
  return disk.risk >= ELEVATED_RISK ? 'elevated' : 'low';
}

function renderTile(selector, value, caption, severity = '') {
  findElement(selector).className = severity;
  findElement(`${selector} strong`).textContent = value;
  findElement(`${selector} p`).textContent = caption;
}

function renderBanner(selector, text) {
  const banner = findElement(selector);
  banner.hidden = text === '';
  if (banner.textContent !== text) banner.textContent = text;
}

function renderHealth(health) {
  findElement('#health').textContent = health;
  findElement('#health').className = `badge ${health}`;
}

// A pause stops the drains, so the tile then shows the repairs.
function renderRemainingTime({status, drain, disks}) {
  const repairs = disks.filter((disk) => isInRepair(disk) && disk.drain && disk.drain.remaining_extents > 0);
  const showsRepair = status.evacuation_paused && repairs.length > 0;
  const shown = showsRepair ? sumDrains(repairs.map((disk) => disk.drain)) : drain;
  if (shown.remaining_extents === 0) {
    renderTile('#remaining', '–', 'no drain is running');
    return;
  }
  // The moves that run do not end a drain that has blocked extents.
  const stopCause = getStopCause(status, showsRepair) || (status.extents_blocked > 0 ? 'partly blocked' : '');
  renderTile('#remaining', describeRemainingTime(shown, stopCause, status.moves_active > 0 ? 'estimating' : 'waiting'),
    `${showsRepair ? 'repair: ' : ''}${getCompletedPercent(shown)}% done, ` +
    `${formatCount(shown.remaining_extents)} extents left`);
}

function renderChecks(selector, checks) {
  renderIfChanged(selector, checks, () => checks.map(({severity, message, action}) =>
    createElement('p', `banner ${severity}`, `${message}. `, createAdvice(action))));
}

function renderStatus({status, controller, time}) {
  renderHealth(status.health);
  findElement('#source').textContent =
    `Leader ${status.leader || 'none'} · from ${controller} at ${formatClock(new Date(time * 1000))}`;
  const isBlocked = status.extents_blocked > 0;
  const additions = status.rack_shortfalls.map(
    (item) => `${formatSize(item.bytes)}${item.class ? ` of ${item.class}` : ''} in ${item.rack}`);
  const capacity = status.blocked_bytes
    ? ` Capacity to add: ${additions.join(', ') || formatSize(status.blocked_bytes)}.` : '';
  renderBanner('#blocked', isBlocked ? `Moves are blocked: ${status.blocked_reason}.${capacity}` : '');
  // The banner above has more detail about blocked extents.
  const checks = status.checks.filter((check) => check.code !== 'extents_blocked');
  renderChecks('#checks', checks.filter(({severity}) => severity !== 'info'));
  renderChecks('#notices', checks.filter(({severity}) => severity === 'info'));
  findElement('#paused').hidden = !status.evacuation_paused;

  renderTile('#copies', status.min_copies,
    `${formatCount(status.extents_degraded)} of ${formatCount(status.extent_count)} extents degraded`,
    ['critical', 'critical', 'degraded', 'ok'][status.min_copies]);
  renderTile('#exposure', formatCount(status.extents_at_risk),
    `extents with 2+ copies at risk${status.min_copies < 2 ? '; some have 2+ unavailable' : ''}`,
    status.extents_at_risk > 0 || status.min_copies < 2 ? 'high' : 'ok');
  renderTile('#moves', formatCount(status.moves_active),
    `${formatSize(status.blocks_moved_total * BLOCK_SIZE)} in ${formatCount(status.cutovers_total)} cutovers`);
  renderTile('#blocked-moves', formatCount(status.extents_blocked), 'extents that cannot move',
    isBlocked ? 'critical' : 'ok');
}

function renderCapacity({stored_bytes: stored, limit_bytes: limit, seconds_until_full: seconds}) {
  const forecast = seconds === null ? '' : `; full in ${formatDuration(Math.round(seconds))}`;
  findElement('#capacity').textContent =
    limit > 0 ? `${formatSize(stored)} of ${formatSize(limit)} stored${forecast}` : '';
}

function renderLatency({status, baseline, latency_ratio: ratio}) {
  const describeBoth = (values, factor = 1) => Object.entries(LATENCY_FIELDS)
    .map(([name, field]) => `${name} ${formatLatency(factor * values[field])}`).join(', ');
  const fields = Object.values(LATENCY_FIELDS);
  const counts = Object.entries({waiting: status.waiting_request_count, failed: status.failed_request_count})
    .filter(([, count]) => count > 0).map(([name, count]) => `; ${formatCount(count)} ${name}`);
  const isOverLimit = status.moves_active > 0 &&
    fields.some((field) => baseline[field] > 0 && status[field] > ratio * baseline[field]);
  const isFailing = status.failed_request_count > 0 || status.checks.some(({code}) => code === 'stalled_clients');
  renderTile('#latency', formatLatency(Math.max(...fields.map((field) => status[field]))),
    describeBoth(status) + counts.join('') + (isOverLimit ? '; over the limit' : ''),
    isFailing ? 'critical' : (isOverLimit ? 'high' : ''));
  findElement('#baseline').textContent = fields.some((field) => baseline[field] > 0)
    ? `Baseline: ${describeBoth(baseline)}. Limit during moves (${ratio}×): ${describeBoth(baseline, ratio)}.`
    : 'No baseline yet: it needs traffic without moves.';
}

function renderVolumes({volumes, volume_count: count}) {
  const formatRate = ({bytes_per_second: rate}) => rate > 0 ? `${formatSize(rate)}/s` : '–';
  const createName = ({name, stalled_requests: stalledCount}) => createElement('span', '', `${name} `,
    ...(stalledCount > 0 ? [createElement('span', 'badge critical', 'stalled')] : []));
  findElement('#volumes .muted').textContent =
    count > volumes.length ? `the ${volumes.length} busiest of ${formatCount(count)}` : formatCount(count);
  renderIfChanged('#volumes tbody', volumes, () => volumes.map((volume) => createRow(
    createName(volume), `${formatSize(volume.used_bytes)} of ${formatSize(volume.size_bytes)}`,
    volume.reserved_bytes > 0 ? formatSize(volume.reserved_bytes) : '–',
    volume.snapshot_count > 0 ? `${volume.snapshot_count}, ${formatSize(volume.snapshot_bytes)}` : '–',
    formatRate(volume.read), formatRate(volume.write),
    formatLatency(volume.read.p99_seconds), formatLatency(volume.write.p99_seconds))));
}

function renderPullableDisks(disks) {
  const removedCount = disks.filter((disk) => disk.removed).length;
  findElement('#pullable').hidden = disks.length === 0;
  findElement('#pullable-count').textContent =
    `${formatCount(disks.length - removedCount)} to remove, ${formatCount(removedCount)} removed`;
  renderIfChanged('#pullable table', disks, () => disks.map((disk) => createRow(
    disk.removed ? disk.id : createDiskButton(disk.id, '', disk.id), `${disk.rack} ${disk.server}`,
    disk.slot && `slot ${disk.slot}`, disk.serial, createAdvice(disk.pull_steps))));
}

// Lists the devices that take no writes first, and then the most worn ones.
function renderFlashDevices(devices) {
  const isActive = (device) => device.state === 'active';
  const shown = [...devices]
    .sort((first, second) => isActive(first) - isActive(second) || second.wear_percent - first.wear_percent)
    .slice(0, MAXIMUM_FLASH_ROWS);
  findElement('#flash').hidden = devices.length === 0;
  findElement('#flash .muted').textContent =
    `${formatCount(devices.filter(isActive).length)} of ${formatCount(devices.length)} active` +
    (shown.length < devices.length ? `; the first ${shown.length} are shown` : '');
  renderIfChanged('#flash tbody', shown, () => shown.map((device) => createRow(
    device.id, device.server,
    createElement('span', `badge ${isActive(device) ? 'ok' : device.state}`, device.condition),
    device.wear_percent === null ? 'unknown' : `${device.wear_percent}%`,
    `${formatSize(device.log_used_bytes)} of ${formatSize(device.log_bytes)}`, device.serial || '')));
}

// Returns [key, items] pairs in the natural order of the keys.
function groupByField(items, field) {
  const groups = new Map();
  for (const item of items) {
    if (!groups.has(item[field])) groups.set(item[field], []);
    groups.get(item[field]).push(item);
  }
  return [...groups].sort(([left], [right]) => collator.compare(left, right));
}

function buildGrid(disks, hasLabels) {
  grid.cells = new Map(disks.map((disk) => [disk.id, createDiskButton(disk.id, '')]));
  grid.freeSpaceLabels = new Map(disks.map(({rack}) => [rack, createMutedText('')]));
  const createCell = ({id}) =>
    hasLabels ? createElement('label', 'labelled-disk', grid.cells.get(id), id) : grid.cells.get(id);
  const createServer = ([, members]) => createElement('div', 'server', ...members.map(createCell));
  const racks = groupByField(disks, 'rack').map(([rack, members]) =>
    createElement('div', 'rack', createElement('h3', '', rack, grid.freeSpaceLabels.get(rack)),
      createElement('div', 'servers', ...groupByField(members, 'server').map(createServer))));
  findElement('#racks').classList.toggle('dense', disks.length > DENSE_DISK_COUNT);
  findElement('#racks').replaceChildren(...(racks.length ? racks : [createMutedText('No disks')]));
}

function listSearchFields({id, server, rack, model, firmware, state, serial, flagged}) {
  return [id, server, rack, model, firmware, state, serial, flagged ? 'flagged' : '']
    .map((field) => field.toLowerCase());
}

// Every word of the filter must occur in one of the disk's fields. A word that equals a field of any
// disk selects only whole fields, so that `disk-1` omits `disk-10`.
function filterDisks(disks) {
  const words = findElement('#filter').value.toLowerCase().split(/\s+/).filter((word) => word !== '');
  return words.reduce((selected, word) => {
    const isWholeField = disks.some((disk) => listSearchFields(disk).includes(word));
    return selected.filter((disk) =>
      listSearchFields(disk).some((field) => isWholeField ? field === word : field.includes(word)));
  }, disks);
}

function renderDisks() {
  if (overview === null) return;
  const disks = filterDisks(overview.disks);
  const hasLabels = disks.length < overview.disks.length && disks.length <= MAXIMUM_LABELLED_DISK_COUNT;
  const layoutKey = JSON.stringify([hasLabels, disks.map((disk) => [disk.id, disk.server, disk.rack])]);
  if (grid.layoutKey !== layoutKey) buildGrid(disks, hasLabels);
  grid.layoutKey = layoutKey;
  for (const [rack, label] of grid.freeSpaceLabels) {
    label.textContent = ` · ${formatSize(overview.free_bytes_by_rack[rack] || 0)} free`;
  }
  const counts = new Map(Object.keys(CATEGORY_LABELS).map((category) => [category, 0]));
  for (const disk of disks) {
    const category = getCategory(disk);
    counts.set(category, counts.get(category) + 1);
    const cell = grid.cells.get(disk.id);
    const className = `disk ${category}${disk.id === selectedDiskId ? ' selected' : ''}`;
    const title = `${disk.id} on ${disk.server}: ${disk.state}, risk ${disk.risk.toFixed(2)}`;
    if (cell.className !== className) cell.className = className;
    if (cell.title !== title) cell.title = title;
    if (disk.drain) cell.style.setProperty('--remaining', `${100 - getCompletedPercent(disk.drain)}%`);
  }
  findElement('#legend').replaceChildren(...[...counts].map(([category, count]) =>
    createElement('span', '', createElement('i', `disk ${category}`),
      `${CATEGORY_LABELS[category]}: ${formatCount(count)}`)));
}

const isInRepair = (disk) => disk.state === 'failed' || disk.state === 'offline';

// Lists the batches that have flagged or failed disks, the worst first.
function renderBatches(disks) {
  const isFailing = (disk) => disk.flagged || disk.state === 'failed';
  const batches = groupByField(disks, 'model')
    .flatMap(([model, members]) => groupByField(members, 'firmware').map(([firmware, batch]) =>
      ({model, firmware, size: batch.length, failingCount: batch.filter(isFailing).length})))
    .filter((batch) => batch.failingCount > 0)
    .sort((left, right) => right.failingCount - left.failingCount);
  findElement('#batches').hidden = batches.length === 0;
  renderIfChanged('#batches table', batches, () => batches.map((batch) => createRow(
    `${formatCount(batch.failingCount)} of ${formatCount(batch.size)}`,
    `${batch.model || 'Unknown model'}, firmware ${batch.firmware || 'unknown'}`)));
}

// A queued disk speeds up when the others complete, so `totalSeconds` bounds its estimate.
function createDrainRow(disk, status, totalSeconds) {
  const seconds = disk.drain.remaining_seconds;
  const drain = {...disk.drain, remaining_seconds: seconds === null ? null : Math.min(seconds, totalSeconds)};
  const percent = getCompletedPercent(disk.drain);
  const bar = createElement('span', `bar ${disk.state}`);
  bar.style.setProperty('--completed', `${percent}%`);
  return createRow(createDiskButton(disk.id, '', disk.id),
    createMutedText(isInRepair(disk) ? 'repair' : `risk ${disk.risk.toFixed(2)}`), bar,
    `${percent}%`, createMutedText(describeRemainingTime(drain, getStopCause(status, isInRepair(disk)))));
}

function renderDrains({disks, status, drain}) {
  const drains = disks.filter((disk) => disk.drain);
  const running = drains.filter((disk) => disk.drain.remaining_extents > 0)
    .sort((left, right) => isInRepair(right) - isInRepair(left));
  const completed = drains.filter((disk) => disk.drain.remaining_extents === 0);
  const omission = drains.length > MAXIMUM_DRAIN_ROWS ? `; the first ${MAXIMUM_DRAIN_ROWS} are shown` : '';
  findElement('#drain-count').textContent =
    `${formatCount(running.length)} running, ${formatCount(completed.length)} done${omission}`;
  const shown = [...running, ...completed].slice(0, MAXIMUM_DRAIN_ROWS);
  renderIfChanged('#drains', [shown, getStopCause(status), drain],
    () => shown.map((disk) => createDrainRow(disk, status, drain.remaining_seconds)));
}

function createEventRows(events, hasDiskColumn) {
  return events.map((event) => createRow(
    createMutedText(formatEventTime(event.time)),
    createElement('span', `badge ${event.kind}`, event.kind),
    ...(hasDiskColumn ? [event.disk && createDiskButton(event.disk, '', event.disk)] : []),
    event.message));
}

function renderChart({latencies: samples, baseline, latency_ratio: ratio}) {
  const [left, right, top, bottom] = [56, 476, 8, 148];
  const peak = Math.max(1e-3, ...Object.values(LATENCY_FIELDS)
    .flatMap((field) => [ratio * baseline[field], ...samples.map((sample) => sample[field])]));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= peak * 0.999);
  const endTime = samples[samples.length - 1].time;
  const startTime = Math.min(samples[0].time, endTime - 30);
  const getX = (time) => left + (right - left) * (time - startTime) / (endTime - startTime);
  const getY = (seconds) => bottom - (bottom - top) * seconds / maximum;
  const createLabel = (x, y, anchor, text) => createSvgElement('text', {x, y, 'text-anchor': anchor}, text);

  const elements = [0, maximum / 2, maximum].flatMap((seconds) => [
    createSvgElement('line', {x1: left, x2: right, y1: getY(seconds), y2: getY(seconds)}),
    createLabel(left - 8, getY(seconds) + 4, 'end', seconds === 0 ? '0' : formatLatency(seconds)),
  ]);
  for (const [time, anchor] of [[startTime, 'start'], [(startTime + endTime) / 2, 'middle'], [endTime, 'end']]) {
    elements.push(createLabel(getX(time), bottom + 18, anchor, formatClock(new Date(time * 1000))));
  }
  for (const [name, field] of Object.entries(LATENCY_FIELDS)) {
    for (const [kind, factor] of baseline[field] > 0 ? [['baseline', 1], ['limit', ratio]] : []) {
      const y = getY(factor * baseline[field]);
      elements.push(createSvgElement('line', {class: `${name} ${kind}`, x1: left, x2: right, y1: y, y2: y}));
    }
    // A sample without traffic is a gap in the line.
    const commands = samples.map((sample, index) => {
      if (sample[field] === 0) return '';
      const point = `${getX(sample.time).toFixed(1)} ${getY(sample[field]).toFixed(1)}`;
      return index > 0 && samples[index - 1][field] > 0 ? `L${point}` : `M${point}h0`;
    });
    elements.push(createSvgElement('path', {class: name, d: commands.join('')}));
  }
  findElement('#chart').replaceChildren(...elements);
}

async function fetchJson(path) {
  // Each browser has its own messages for these failures.
  const failWith = (message) => () => { throw new Error(message); };
  const response = await fetch(path, {signal: AbortSignal.timeout(FETCH_TIMEOUT_MS)})
    .catch(failWith('the controller does not answer'));
  const body = await response.json().catch(failWith(`the response with HTTP status ${response.status} is incomplete`));
  if (!response.ok) throw new Error(body.error);
  return body;
}

function listProperties(disk) {
  return [
    ['State', disk.state + (disk.slow ? ' (slow)' : '')],
    ['Risk', disk.risk.toFixed(3)],
    ['Server', `${disk.server} in ${disk.rack}`],
    ['Path', disk.path],
    ['Slot', disk.slot || 'unknown'],
    ['Serial number', disk.serial || 'unknown'],
    ['Model', `${disk.model}, firmware ${disk.firmware}`],
    ['Space', `${formatSize(disk.used_bytes)} of ${formatSize(disk.capacity_bytes)}`],
    ['Extents', formatCount(disk.extent_count)],
    ['Service time', formatLatency(disk.service_time_seconds)],
    ['Last scrub', disk.last_scrub_time ? formatEventTime(disk.last_scrub_time) : 'none yet'],
    ['Errors', `${disk.read_errors} read, ${disk.write_errors} write, ${disk.checksum_errors} checksum`],
  ];
}

function renderDetails(properties, reasons, events, pullSteps = '') {
  findElement('#pull-steps').hidden = pullSteps === '';
  renderIfChanged('#pull-steps', pullSteps, () => [createAdvice(pullSteps)]);
  renderIfChanged('#properties', properties, (rows) => rows.map((row) => createRow(...row)));
  findElement('#reasons-heading').hidden = reasons.length === 0;
  renderIfChanged('#reasons', reasons, (lines) => lines.map((line) => createElement('li', '', line)));
  renderIfChanged('#disk-events', events, () => createEventRows(events, false));
}

async function refreshDetails() {
  const id = selectedDiskId;
  const requestNumber = ++detailsRequestCount;
  if (id === null) return;
  try {
    const disk = await fetchJson(`api/v1/disks/${encodeURIComponent(id)}`);
    if (requestNumber !== detailsRequestCount) return;
    renderDetails(listProperties(disk), disk.risk_reasons, disk.events, disk.pull_steps);
  } catch (error) {
    if (requestNumber === detailsRequestCount) renderDetails([['Error', error.message]], [], []);
  }
}

// `id` is null to close the details.
function selectDisk(id) {
  const focusTarget = id === null
    ? detailsOpener && findElement(`#${detailsOpener.containerId} [data-disk="${CSS.escape(detailsOpener.id)}"]`)
    : findElement('#close');
  selectedDiskId = id;
  findElement('#details').hidden = id === null;
  findElement('#details h2').textContent = id;
  renderDetails([], [], []);
  renderDisks();
  if (focusTarget) focusTarget.focus();
  refreshDetails();
}

// Open details have one entry in the history, so that Back closes them.
function openDetails(button) {
  detailsOpener = {id: button.dataset.disk, containerId: button.closest('[id]').id};
  if (history.state === null) history.pushState({}, '');
  selectDisk(button.dataset.disk);
}

function closeDetails() {
  if (selectedDiskId === null) return;
  selectDisk(null);
  if (history.state !== null) history.back();
}

function renderOverview(latestOverview) {
  overview = latestOverview;
  renderStatus(overview);
  renderCapacity(overview.status.capacity);
  renderRemainingTime(overview);
  renderDisks();
  renderBatches(overview.disks);
  renderDrains(overview);
  renderLatency(overview);
  renderChart(overview);
  renderVolumes(overview);
  renderPullableDisks(overview.pullable_disks);
  renderFlashDevices(overview.flash_devices);
  renderIfChanged('#events', overview.events, (events) => createEventRows(events, true));
}

// `cause` is empty after a successful update.
function renderFailure(cause) {
  if (cause) renderHealth('unknown');
  renderBanner('#error', cause && `Cannot update this page: ${cause}`);
  renderBanner('#details-error', cause && `These details are outdated: ${cause}`);
  document.body.classList.toggle('stale', cause !== '');
}

async function refreshPage() {
  let failure = '';
  const timer = setTimeout(renderFailure, STALE_TIMEOUT_MS, 'the controller does not answer');
  try {
    await Promise.all([fetchJson('api/v1/overview').then(renderOverview), refreshDetails()]);
  } catch (error) {
    failure = error.message;
  }
  clearTimeout(timer);
  renderFailure(failure);
  updateTime = Date.now();
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

// A browser suspends the timers of a hidden page.
document.addEventListener('visibilitychange', () => {
  if (Date.now() - updateTime > POLL_INTERVAL_MS + STALE_TIMEOUT_MS) renderFailure('the page was suspended');
});
document.addEventListener('click', ({target}) => {
  if (target.dataset.disk) openDetails(target);
});
document.addEventListener('keydown', ({key}) => {
  if (key === 'Escape') closeDetails();
});
window.addEventListener('popstate', ({state}) => {
  if (state === null && selectedDiskId !== null) selectDisk(null);
});
findElement('#close').addEventListener('click', closeDetails);
findElement('#filter').addEventListener('input', renderDisks);
refreshPage();
