// Asks for /group once a second and draws it. Text from replicas is only ever
// added as text, never as markup.

const period = 1000, keptSamples = 120, keptEvents = 400, shownLines = 80;
const samples = []; // the rate and waits at each look
const events = new Map(); // kept here too, since a replica that restarts forgets its own
let unheard = []; // those that gave no answer at the last look
let earlier = new Map(); // each replica's status at the last look

const number = n => Math.round(n).toLocaleString("en");
const plural = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
const list = (names, type = "conjunction") => new Intl.ListFormat("en-GB", { type }).format(names);
const wait = s => s < 1 ? `${+(s * 1000).toPrecision(2)} ms` : `${s.toFixed(1)} s`;
const date = at => new Date(at).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });
// An epoch's first ten digits are the group's clock, in seconds, when it opened.
const opened = epoch => String(epoch).slice(0, 10) * 1000;
const release = status => status.version.split(" ")[0];
function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 3);
  return `${+(n / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB"][power]}`;
}

function element(tag, className, ...children) {
  const e = Object.assign(document.createElement(tag), { className });
  e.append(...children.filter(Boolean));
  return e;
}
const small = text => text && element("small", "", text);

// show leaves a part that has not changed alone, so that its text can be selected.
function show(id, ...children) {
  const part = document.getElementById(id);
  if (part.innerHTML !== children.map(c => c.outerHTML).join("")) part.replaceChildren(...children);
}

// verdict is the one sentence to read first.
function verdict(all, heard) {
  const doubter = heard.find(s => s.state === "doubt"), ready = heard.some(s => !s.reason);
  if (doubter && !ready) {
    return ["bad", `In doubt: waiting for ${list(doubter.absent ?? [])}`,
      "A confirmed write may survive only on a replica that is absent. The group refuses requests rather than lose it, and goes on by itself when enough of them are back. " +
      `If they are dead, run: keelhaul go-on --dead ${(doubter.absent ?? []).join(",")} --dir DIR`];
  }
  if (!ready && heard.some(s => s.state === "resetting")) {
    return ["bad", "Opening a new epoch", "The old one cannot be carried on. The group keeps all it can, and announces what it may have lost."];
  }
  if (!ready) return ["bad", "Not serving", `${heard[0].name} says: ${heard[0].reason}.`];
  const silent = all.filter(r => !r.status).map(r => r.name);
  const cut = heard.filter(s => s.state === "isolated").map(s => s.name);
  const healing = heard.filter(s => s.state !== "serving" && s.state !== "isolated").map(s => s.name);
  const whole = all.length - silent.length - cut.length - healing.length;
  const troubled = ["full", "failing"].map(how => [how, heard.filter(s => s.disk_trouble === how).map(s => s.name)]).filter(([, names]) => names.length);
  if (whole === all.length && !troubled.length) return ["good", "Serving", `${whole} of ${all.length} replicas are whole and current.`];
  const say = (names, one, many) => names.length ? `${list(names)} ${names.length > 1 ? many : one}` : [];
  return ["busy", "Serving, while " + [say(healing, "recovers", "recover"), say(cut, "is cut off", "are cut off"), say(silent, "does not answer", "do not answer"),
    ...troubled.map(([how, names]) => say(names, `has a ${how} disk`, `have ${how} disks`))].flat().join("; "),
    `${whole} of ${all.length} replicas are known to be whole and current. It takes ${(all.length >> 1) + 1} to serve.`];
}

// A loss outranks a group that serves, until somebody has acknowledged it in this browser. The port itself is read-only.
function withLoss([tone, headline, explanation], heard, resets) {
  if (tone === "bad") return [tone, headline, explanation];
  const record = resets.findLast(r => r.lossy && !r.roll_call), teller = heard.find(s => s.lost_revisions);
  const [mark, title, text] = [
    record && [`epoch ${record.epoch}`, record.restored ? "a backup was restored" : "confirmed writes may have been lost", `Epoch ${record.epoch} opened on ${date(opened(record.epoch))}. ${loss(record)}`],
    teller && [`revision ${teller.epoch}`, "a client has seen a write that was lost", "A majority of disks went back in time. “keelhaul epochs” says from where the group went on."],
  ].find(found => found && !localStorage.getItem(found[0])) ?? [];
  if (mark) {
    const button = Object.assign(element("button", "", "Acknowledge"), { onclick: () => localStorage.setItem(mark, "seen") });
    return ["bad", `Serving, but ${title}`, `${text} ${explanation}`, button];
  }
  const first = s => s.epoch <= 1 || s.last_reset_epoch === 1 && !s.roll_call; // it has no record
  const unread = heard.find(s => s.state === "serving" && !first(s) && !resets.some(r => r.epoch === s.epoch));
  return unread && tone === "good" ? ["busy", "Serving, in a new epoch", `This replica has yet to read what epoch ${unread.epoch} may have lost.`] : [tone, headline, explanation];
}

function showVerdict(tone, headline, explanation, ...rest) {
  document.getElementById("verdict").className = tone;
  show("verdict", element("h1", "", headline), element("p", "", explanation), ...rest);
  document.title = `${headline} · ${document.getElementById("region").textContent || "Keelhaul"}`;
}

// sample adds up what each replica has counted since the last look.
function sample(heard) {
  const sum = { rate: 0, unanswered: 0 }, waits = new Map(), refusals = new Map();
  for (const now of heard) {
    const then = earlier.get(now.name), seconds = then && (Date.parse(now.time) - Date.parse(then.time)) / 1000;
    if (seconds === 0) return; // the same answer again
    if (!(seconds > 0) || now.answered < then.answered) continue; // it restarted
    sum.rate += (now.answered - then.answered) / seconds;
    sum.unanswered += Math.max(now.unanswered - then.unanswered, 0) / seconds;
    for (const [reason, count] of Object.entries(now.refusals ?? {})) {
      refusals.set(reason, (refusals.get(reason) ?? 0) + count - (then.refusals?.[reason] ?? 0));
    }
    now.waits.forEach(([bound, count], i) => waits.set(bound, (waits.get(bound) ?? 0) + count - then.waits[i][1]));
  }
  const total = Math.max(...waits.values());
  const within = share => total > 0 ? [...waits].find(([, count]) => count >= share * total)[0] : undefined;
  const reason = [...refusals].filter(([, count]) => count > 0).sort((a, b) => b[1] - a[1])[0]?.[0];
  if (waits.size) samples.push({ ...sum, reason, median: within(0.5), tail: within(0.99) });
  samples.splice(0, samples.length - keptSamples);
  earlier = new Map(heard.map(s => [s.name, s]));
}

function chart(field) {
  const make = tag => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const svg = make("svg"), path = svg.appendChild(make("path"));
  const values = samples.map(s => s[field]), top = Math.max(...values.filter(Boolean), 1e-9);
  svg.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 30)} 1`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  path.setAttribute("d", values.map((v, i) => v === undefined ? "" : `${values[i - 1] === undefined ? "M" : "L"}${i} ${1 - v / top}h0`).join(""));
  return svg;
}

function showFigures(head) {
  const figure = (label, value, ...rest) => element("div", "", small(label), element("b", "", value), ...rest);
  const now = samples.at(-1) ?? {};
  show("figures",
    figure("Leader", head.leader || "none", figure("State, with its history", bytes(head.state_bytes), small(`${plural(head.keys, "key")}, ${plural(head.leases, "lease")}`))),
    figure(head.roll_call ? "Epoch, from a roll call" : "Epoch", `${head.epoch}`, small(head.epoch > 1 && `since ${date(opened(head.epoch))}`), figure("Index", `${head.index}`)),
    figure("Requests a second", now.rate === undefined ? "–" : number(now.rate), small(`${number(now.unanswered ?? 0)} refused or failed${now.reason ? `; most often ${now.reason}` : ""}`), chart("rate")),
    figure("99% of batches wait under", now.tail ? wait(now.tail) : "–", small(now.median ? `half under ${wait(now.median)}` : "none to time"), chart("tail")));
}

function card({ name, host, status: s }, head) {
  const title = element("div", "", element("b", "", name), s?.leader === name && element("em", "", "leader"), small(host));
  const gone = head.reason || head.absent?.includes(name);
  if (!s) return element("li", gone ? "bad" : "busy", title, element("p", "", "no answer"), small(!gone && "on its HTTP port; its peers hear it"));
  // The replicas are asked a moment apart, and a busy group makes a hundred entries a second.
  const behind = head.position - s.position, lag = behind > 100 ? `, ${number(behind)} behind` : "";
  const bar = (value, max) => Object.assign(element("progress", ""), { max: max || 1, value });
  const details = {
    // Only what is damaged is fetched, so a repair may end well before its bar does.
    repairing: () => [small(`${bytes(s.fetched)} fetched; the state is ${bytes(head.state_bytes)}`), bar(s.fetched, head.state_bytes)],
    "catching-up": () => [small(s.position ? `${number(Math.max(head.position - s.position, 0))} behind` : "loading its state")],
    // A replica says this only of a state that a majority has signed.
    serving: () => [small(`agrees${lag}`), small(plural(s.connections, "connection") + (s.gateways ? `, ${plural(s.gateways.length, "gateway")}` : ""))],
    doubt: () => [small(`waits for ${list(s.absent ?? [])}`)],
    isolated: () => [small(`cannot hear ${list(s.absent ?? [], "disjunction")}`)],
  }[s.state]?.() ?? [small(`position ${number(s.position)}`)];
  if (release(s) !== release(head)) details.push(small(`runs ${release(s)}`));
  if (s.disk_trouble) details.push(small(`its disk is ${s.disk_trouble}`));
  // Red is for the machine that needs a visit, and not for those that wait for it.
  const tone = s.disk_trouble ? "bad" : { serving: "good", doubt: "quiet", isolated: head.reason ? "quiet" : "bad" }[s.state] ?? "busy";
  return element("li", tone, title, element("p", "", s.state.replace("-", " ")), ...details);
}

function loss(r) {
  if (r.restored) return `A backup of index ${r.restored} was restored. Whatever it lacks is gone.`;
  if (r.roll_call) return "It keeps the data, the leases and the watches. Nothing is lost, unless a majority of disks had gone back in time.";
  const from = r.previous_index > 1 ? `It went on from index ${r.previous_index} of epoch ${r.previous_epoch}.` : "";
  if (!r.lossy) return `Nothing was lost. ${from}`;
  return [from ? `${from} Writes confirmed after that may be lost.` : "Anything written before it may be lost.",
    r.lost_to >= r.lost_from && r.lost_to > 0 && `Log positions ${number(r.lost_from)} to ${number(r.lost_to)} are gone.`,
    r.lost_ranges > 0 && `Keys may be missing in ${plural(r.lost_ranges, "range")}; “keelhaul epochs” lists them.`,
    r.lost_leases && "Leases may be missing.", r.lost_producers && "Producers may be forgotten."].filter(Boolean).join(" ");
}

// A dead replica logs nothing, so the page notes when it first had no answer.
function noteSilence(replicas) {
  const now = replicas.filter(r => !r.status).map(r => r.name), at = Date.now();
  for (const name of now.filter(name => !unheard.includes(name))) events.set(`${name} ${at}`, { at, names: [name], kind: "no-answer", text: "no answer" });
  unheard = now;
}

function showTimeline(heard, resets) {
  for (const s of heard) {
    const skew = Date.now() - Date.parse(s.time); // substations' clocks may be anywhere
    for (const e of s.events ?? []) {
      const key = s.name + e.time + e.kind;
      if (!events.has(key)) events.set(key, { ...e, at: Date.parse(e.time) + skew, names: [s.name] });
    }
  }
  const newest = [...events].sort(([, a], [, b]) => b.at - a.at);
  for (const [key] of newest.splice(keptEvents)) events.delete(key);

  // What several replicas say at about the same time makes one line.
  let lines = [];
  for (const [, e] of newest.reverse()) {
    const same = lines.findLast(l => l.kind === e.kind && e.at - l.at < 2000 && !l.names.includes(e.names[0]));
    if (!same) lines.push({ ...e, tone: ["lost-revision", "no-answer"].includes(e.kind) ? "bad" : e.warning ? "busy" : { serving: "good", elected: "note" }[e.kind] ?? "quiet" });
    else Object.assign(same, { names: [...same.names, ...e.names].sort(), detail: same.detail === e.detail && e.detail });
  }
  for (const r of resets) {
    const about = l => ["epoch", "roll-call", "reset"].includes(l.kind) && l.detail === `epoch ${r.epoch}`;
    const at = lines.find(about)?.at ?? opened(r.epoch);
    const [text, tone] = r.roll_call ? ["began with a roll call", "note"] : r.lossy ? ["may have lost confirmed writes", "bad"] : ["began", "note"];
    lines = [...lines.filter(l => !about(l)), { at, names: [`Epoch ${r.epoch}`], text, detail: loss(r), tone }];
  }
  const when = at => Date.now() - at < 864e5 ? new Date(at).toLocaleTimeString("en-GB") : new Date(at).toLocaleDateString("en-GB", { dateStyle: "medium" });
  show("timeline", ...lines.sort((a, b) => b.at - a.at).filter((l, i) => i < shownLines || l.tone === "bad").map(l =>
    element("li", l.tone, element("time", "", when(l.at)), element("div", "", element("b", "", l.names.join(" ")), " · ", l.text, small(l.detail)))));
}

function draw({ self, region, replicas, resets }) {
  resets ??= [];
  const heard = replicas.map(r => r.status).filter(Boolean);
  // The figures are those of the furthest replica that would serve, for a damaged one may say anything.
  const standing = s => !s.reason + (s.state === "serving");
  const head = heard.toSorted((a, b) => standing(b) - standing(a) || b.epoch - a.epoch || b.position - a.position)[0];
  document.getElementById("self").textContent = `as seen from ${self} · ${release(head)}`;
  document.getElementById("region").textContent = region;
  noteSilence(replicas);
  sample(heard);
  showVerdict(...withLoss(verdict(replicas, heard), heard, resets));
  showFigures(head);
  show("replicas", ...replicas.map(r => card(r, head)));
  showTimeline(heard, resets);
}

async function look() {
  setTimeout(look, period);
  if (look.busy || document.hidden) return;
  look.busy = true;
  const group = await fetch("group", { signal: AbortSignal.timeout(4000) }).then(r => r.json()).catch(() => null);
  look.busy = false;
  document.body.className = group ? "" : "stale";
  if (group) draw(group);
  else showVerdict("quiet", "No answer from this replica", "The group may well be serving: any other replica shows this page too. Still trying.");
}
look();
