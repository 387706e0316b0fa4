// Preloaded into a node. It shifts the wall clock, and notes what each sync has made durable, so that a power loss can drop all else.
// MACHINE is a folder: `clock` holds the shift in ms, `synced` gets the notes, and `files` keeps a link to each file that a note names.
// `former` keeps what each write has replaced, until that write is synced.
// While the file MAINS exists no sync returns. If `fuse` holds "COUNT TEXT", the COUNTth sync of a path with TEXT in it creates MAINS.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static const char *machine, *mains, *data;
static volatile int64_t *shift_millis;
static int notes = -1, matches;

static int open_own(const char *name, int flags) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", machine, name);
  return open(path, flags | O_CLOEXEC, 0644);
}

__attribute__((constructor)) static void begin(void) {
  machine = getenv("MACHINE"), mains = getenv("MAINS"), data = getenv("MACHINE_DATA");
  int clock = open_own("clock", O_RDONLY);
  shift_millis = mmap(0, 8, PROT_READ, MAP_SHARED, clock, 0);
  close(clock);
  notes = open_own("synced", O_WRONLY | O_APPEND | O_CREAT);
}

int clock_gettime(clockid_t id, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, time);
  if (id == CLOCK_REALTIME && shift_millis && *shift_millis) {
    int64_t nanos = time->tv_sec * 1000000000LL + time->tv_nsec + *shift_millis * 1000000;
    time->tv_sec = nanos / 1000000000, time->tv_nsec = nanos % 1000000000;
  }
  return result;
}

static int identify(int at, const char *name, int flags, struct statx *it, char *id) {
  if (statx(at, name, flags, STATX_BASIC_STATS | STATX_BTIME, it)) return 0;
  return sprintf(id, "%llu-%lld", it->stx_ino, it->stx_btime.tv_sec * 1000000000LL + it->stx_btime.tv_nsec);
}

static void list(int folder, FILE *note) {
  DIR *entries = fdopendir(openat(folder, ".", O_RDONLY | O_DIRECTORY));
  if (!entries) return;
  for (struct dirent *entry; (entry = readdir(entries));) {
    struct statx it;
    char id[64], kept[4096];
    if (entry->d_name[0] == '.' || !identify(folder, entry->d_name, 0, &it, id)) continue;
    snprintf(kept, sizeof kept, "%s/files/%s", machine, id);
    if (S_ISREG(it.stx_mode)) linkat(folder, entry->d_name, AT_FDCWD, kept, 0);
    fprintf(note, " %c/%s/%s", S_ISDIR(it.stx_mode) ? 'd' : 'f', id, entry->d_name);
  }
  closedir(entries);
}

static void blow_if_due(const char *path) {
  char fuse[256] = "", text[256];
  int file = open_own("fuse", O_RDONLY), count;
  if (file < 0) { matches = 0; return; }
  if (read(file, fuse, 255) > 0 && sscanf(fuse, "%d %s", &count, text) == 2 && strstr(path, text) && __sync_add_and_fetch(&matches, 1) == count) {
    int out = open(mains, O_WRONLY | O_CREAT, 0644);
    dprintf(out, "%s", path);
    close(out);
  }
  close(file);
}

static long long steady_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000LL + now.tv_nsec / 1000;
}

static int is_data(int file, char *path, struct statx *it, char *id) {
  char link[64];
  sprintf(link, "/proc/self/fd/%d", file);
  return readlink(link, path, 4095) >= 0 && !strncmp(path, data, strlen(data)) && identify(file, "", AT_EMPTY_PATH, it, id);
}

// Past the file's end that is zeros, which show if a later write is synced before this one.
static void keep_former(int file, const char *id, size_t count, off64_t offset, char *kept) {
  char link[64], *former = calloc(1, count);
  sprintf(link, "/proc/self/fd/%d", file);
  snprintf(kept, 4096, "%s/former/%s_%020lld_%lld", machine, id, steady_micros(), (long long) offset);
  int from = open(link, O_RDONLY | O_CLOEXEC), to = open(kept, O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  if (!former || pread64(from, former, count, offset) < 0 || write(to, former, count) != (ssize_t) count) abort();
  close(from), close(to), free(former);
}

static void forget_former(const char *id, long long before_micros) {
  DIR *all = fdopendir(open_own("former", O_RDONLY | O_DIRECTORY));
  char kept_id[64];
  long long micros;
  if (!all) abort();
  for (struct dirent *kept; (kept = readdir(all));) {
    if (sscanf(kept->d_name, "%63[^_]_%lld", kept_id, &micros) == 2 && !strcmp(kept_id, id) && micros <= before_micros) unlinkat(dirfd(all), kept->d_name, 0);
  }
  closedir(all);
}

static int sync_file(int file, int covers_all_writes) {
  char path[4096] = "", id[64], *line;
  struct statx it;
  size_t length;
  long long began = steady_micros();
  if (!is_data(file, path, &it, id)) return 0;
  FILE *note = open_memstream(&line, &length);
  fprintf(note, "%s %lld %llu", id, began, it.stx_size);
  if (S_ISDIR(it.stx_mode)) list(file, note);
  fprintf(note, "\n");
  fclose(note);
  blow_if_due(path);
  usleep(2000 + (random() % 50 ? 0 : 30000));
  while (!access(mains, F_OK)) sleep(1);
  if (write(notes, line, length) != (ssize_t) length) abort();
  free(line);
  if (covers_all_writes && S_ISREG(it.stx_mode)) forget_former(id, began);
  return 0;
}

// A write with O_DSYNC is a sync too, but only of its own bytes.
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  static __typeof__(pwrite64) *real;
  if (!real) real = dlsym(RTLD_NEXT, "pwrite64");
  char path[4096] = "", id[64], kept[4096];
  struct statx it;
  if (!count || !is_data(file, path, &it, id)) return real(file, bytes, count, offset);
  int syncs = fcntl(file, F_GETFL) & O_DSYNC;
  if (syncs || offset < (off64_t) it.stx_size) keep_former(file, id, count, offset, kept);
  ssize_t written = real(file, bytes, count, offset);
  if (written > 0 && syncs) sync_file(file, 0), unlink(kept);
  return written;
}

int fsync(int file) { return sync_file(file, 1); }
int fdatasync(int file) { return sync_file(file, 1); }
