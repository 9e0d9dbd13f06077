// Fills in what is slow to read: the parts of a page that come later, and each clip once it is in view.

const parse = (html) => new DOMParser().parseFromString(html, "text/html");

async function get(address) {
  const answer = await fetch(address).catch(() => {
    throw new Error("hedgerow ui has stopped.");
  });
  if (answer.ok) return answer;
  const page = parse(await answer.text());
  throw new Error((page.querySelector(".error") ?? page.body).textContent);
}

function note(className, textContent) {
  return Object.assign(document.createElement("div"), { className, textContent });
}

async function fill(part) {
  try {
    const page = parse(await (await get(part.dataset.part)).text());
    part.replaceChildren(...page.getElementById(part.id).childNodes);
  } catch (error) {
    part.replaceChildren(note("error", error.message));
  }
  if (part.dataset.seconds) setTimeout(fill, 1000 * part.dataset.seconds, part);
}

// The loudest sample under each of `width` columns, as a share of the loudest of all.
function peaksOf(sound, width) {
  const peaks = new Float32Array(width);
  for (let channel = 0; channel < sound.numberOfChannels; channel++) {
    sound.getChannelData(channel).forEach((sample, at) => {
      const column = Math.floor((at * width) / sound.length);
      peaks[column] = Math.max(peaks[column], Math.abs(sample));
    });
  }
  const loudest = Math.max(...peaks, 0.05); // Silence must look silent.
  return peaks.map((peak) => peak / loudest);
}

function draw(canvas, peaks, played) {
  const pen = canvas.getContext("2d");
  pen.clearRect(0, 0, canvas.width, canvas.height);
  pen.fillStyle = getComputedStyle(canvas).color;
  peaks.forEach((peak, column) => {
    const height = Math.max(1, peak * canvas.height);
    pen.globalAlpha = column < played * peaks.length ? 1 : 0.5;
    pen.fillRect(column, (canvas.height - height) / 2, 1, height);
  });
}

async function waveform(canvas, audio, bytes) {
  const sound = await new OfflineAudioContext(1, 1, 16000).decodeAudioData(await bytes.arrayBuffer());
  const { duration } = sound;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  const peaks = peaksOf(sound, canvas.width);
  audio.ontimeupdate = () => draw(canvas, peaks, audio.currentTime / duration);
  canvas.onclick = (event) => {
    audio.currentTime = (duration * event.offsetX) / canvas.clientWidth;
    audio.play();
  };
  draw(canvas, peaks, 0);
}

// Gives the player a clip. Returns its bytes, or null if the browser cannot play them.
async function offer(audio, address) {
  const bytes = await (await get(address)).blob();
  return new Promise((resolve) => {
    audio.onloadedmetadata = () => resolve(bytes);
    audio.onerror = () => resolve(null);
    audio.src = URL.createObjectURL(bytes);
  });
}

// Browsers decode a clip whole, and an hour of stereo takes over a gigabyte. So clips take turns.
const DRAWN_SECONDS = 1800;
let drawing = Promise.resolve();

async function load(clip) {
  const [canvas, audio] = clip.children;
  const undrawn = (why) => canvas.replaceWith(note("dim", why));
  audio.onplay = () => document.querySelectorAll("audio").forEach((other) => other !== audio && other.pause());
  try {
    const bytes = (await offer(audio, clip.dataset.clip)) ?? (await offer(audio, `${clip.dataset.clip}&wav=1`));
    if (!bytes) throw new Error("This browser cannot play it.");
    // What a browser recorded states no length.
    if (isFinite(audio.duration) && audio.duration > DRAWN_SECONDS) return undrawn("too long to draw");
    drawing = drawing.then(() => waveform(canvas, audio, bytes)).catch(() => undrawn("cannot be drawn"));
  } catch (error) {
    clip.replaceChildren(note("dim", error.message));
  }
}

const watcher = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter((entry) => entry.isIntersecting)) {
    watcher.unobserve(target);
    load(target);
  }
});
document.querySelectorAll("[data-clip]").forEach((clip) => watcher.observe(clip));
document.querySelectorAll("[data-part]").forEach(fill);

// Ticks last as long as the tab, across a ref's pages and filters. A box's value is its id as JSON, which keeps any character.
function watchTicks(bar) {
  const key = `ticked ${bar.dataset.ref}`;
  const boxes = document.querySelectorAll("input.tick");
  const read = () => new Set(JSON.parse(sessionStorage.getItem(key) ?? "[]"));
  const [count, download, clear] = bar.children;
  function show(ids) {
    sessionStorage.setItem(key, JSON.stringify([...ids]));
    boxes.forEach((box) => (box.checked = ids.has(JSON.parse(box.value))));
    count.textContent = `${ids.size.toLocaleString("en")} ticked`;
    download.disabled = clear.disabled = !ids.size;
  }
  for (const box of boxes) {
    box.onchange = () => {
      const ids = read();
      ids[box.checked ? "add" : "delete"](JSON.parse(box.value));
      show(ids);
    };
  }
  clear.onclick = () => show(new Set());
  download.onclick = () => {
    const href = URL.createObjectURL(new Blob([JSON.stringify([...read()], null, 1)]));
    Object.assign(document.createElement("a"), { href, download: "ids.json" }).click();
  };
  addEventListener("pageshow", () => show(read()));
  show(read());
}
document.querySelectorAll("#ticks").forEach(watchTicks);
