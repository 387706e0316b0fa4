/*
 * Loaded into a node with LD_PRELOAD, to give it a wrong wall clock and a bad disk without root
 * and without touching anyone else's. Shim.java steers it through a file that is mapped here.
 *
 * It also notes on each file how much of it has been synced, and keeps what an unsynced write has
 * replaced, so that Disk.java can undo the rest as a power cut would.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

struct controls {
  int64_t clock_offset_seconds;
  int64_t sync_delay_millis;
  int64_t write_errno;
};

static const struct controls harmless;
static const volatile struct controls *controls = &harmless;
static const char *data_folder;

/* Declares `real` as the function that this one stands in front of. */
#define REAL(name)               \
  static __typeof__(name) *real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_controls(void) {
  data_folder = getenv("TORTURE_DATA");
  const char *path = getenv("TORTURE_CONTROLS");
  int fd = path ? open(path, O_RDONLY) : -1;
  void *mapped = mmap(NULL, sizeof(struct controls), PROT_READ, MAP_SHARED, fd, 0);
  if (!data_folder || mapped == MAP_FAILED) {
    perror("torture shim");
    _exit(70);
  }
  close(fd);
  controls = mapped;
}

/* The wall clock */

int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    now->tv_sec += controls->clock_offset_seconds;
  }
  return result;
}

int gettimeofday(struct timeval *now, void *zone) {
  (void)zone;
  struct timespec exact;
  int result = clock_gettime(CLOCK_REALTIME, &exact);
  *now = (struct timeval){exact.tv_sec, exact.tv_nsec / 1000};
  return result;
}

/* The kernel keeps the true time, so a deadline on the wall clock has to be shifted back. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  static __typeof__(pthread_cond_timedwait) *real;
  /* Where glibc has two versions of it, plain dlsym may find the obsolete one. */
  if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec shifted = *deadline;
  /* A condition does not tell its clock, but no machine has been up for thirty years. */
  if (shifted.tv_sec > 1000000000) shifted.tv_sec -= controls->clock_offset_seconds;
  return real(condition, mutex, &shifted);
}

/* The disk */

static int is_data(int fd) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (!data_folder || readlink(link, path, sizeof path - 1) < 0) return 0;
  return strncmp(path, data_folder, strlen(data_folder)) == 0;
}

static int fails(int fd) {
  int error = controls->write_errno;
  if (!error || !is_data(fd)) return 0;
  errno = error;
  return 1;
}

ssize_t write(int fd, const void *bytes, size_t count) {
  REAL(write);
  return fails(fd) ? -1 : real(fd, bytes, count);
}

static void note_synced(int fd, int64_t size) {
  static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
  int64_t noted = 0;
  struct stat now;
  pthread_mutex_lock(&lock);
  fgetxattr(fd, "user.synced", &noted, sizeof noted);
  if (size > noted) noted = size;
  /* A log that was cut back will be written again below the old mark. */
  if (fstat(fd, &now) == 0 && now.st_size < noted) noted = now.st_size;
  fsetxattr(fd, "user.synced", &noted, sizeof noted, 0);
  pthread_mutex_unlock(&lock);
}

static int64_t steady_nanos(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

/* A number that stays with a file when it is renamed or copied, or 0 if it has none yet. */
static long long id_of(int fd) {
  int64_t id = 0;
  fgetxattr(fd, "user.id", &id, sizeof id);
  return id;
}

/*
 * Saves what a write will replace as `.unsynced/ID-NANOS-OFFSET` in the data folder. Past the file's
 * end that is zeros, which show if a later write is synced before this one.
 */
static void keep_former(int fd, size_t count, off64_t offset, char *kept) {
  int64_t now = steady_nanos();
  char link[32], *former = calloc(1, count);
  fsetxattr(fd, "user.id", &now, sizeof now, XATTR_CREATE);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  snprintf(kept, PATH_MAX, "%s/.unsynced", data_folder);
  mkdir(kept, 0755);
  snprintf(kept, PATH_MAX, "%s/.unsynced/%lld-%020lld-%lld", data_folder, id_of(fd),
           (long long)now, (long long)offset);
  int from = open(link, O_RDONLY | O_CLOEXEC), to = open(kept, O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  if (!former || from < 0 || pread64(from, former, count, offset) < 0 ||
      syscall(SYS_write, to, former, count) != (long)count) {
    perror("torture shim");
    _exit(70);
  }
  close(from);
  close(to);
  free(former);
}

/* A sync covers the writes to its file that came before it. */
static void forget_former(int fd, int64_t before_nanos) {
  char folder[PATH_MAX];
  long long id = id_of(fd), kept_id, nanos;
  snprintf(folder, sizeof folder, "%s/.unsynced", data_folder);
  DIR *all = id ? opendir(folder) : NULL;
  if (!all) return;
  for (struct dirent *kept; (kept = readdir(all));) {
    if (sscanf(kept->d_name, "%lld-%lld", &kept_id, &nanos) == 2 && kept_id == id &&
        nanos <= before_nanos) {
      unlinkat(dirfd(all), kept->d_name, 0);
    }
  }
  closedir(all);
}

static void delay_sync(void) {
  for (int64_t millis = 0; millis < controls->sync_delay_millis; millis += 10) usleep(10000);
}

/* With O_DSYNC a write is also a sync, but only of its own bytes. */
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  REAL(pwrite64);
  struct stat before;
  char kept[PATH_MAX];
  if (!count || !is_data(fd) || fstat(fd, &before) != 0) return real(fd, bytes, count, offset);
  if (fails(fd)) return -1;
  int syncs = fcntl(fd, F_GETFL) & O_DSYNC;
  if (syncs || offset < before.st_size) keep_former(fd, count, offset, kept);
  ssize_t written = real(fd, bytes, count, offset);
  if (!syncs || written < 0) return written;
  delay_sync();
  if (fails(fd)) return -1;
  note_synced(fd, offset + written);
  unlink(kept);
  return written;
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
  return pwrite64(fd, bytes, count, offset);
}

static int sync_with(int (*real)(int), int fd) {
  struct stat before;
  int64_t began_nanos = steady_nanos();
  if (!is_data(fd) || fstat(fd, &before) != 0) return real(fd);
  delay_sync();
  if (fails(fd) || real(fd) != 0) return -1;
  if (S_ISREG(before.st_mode)) {
    note_synced(fd, before.st_size);
    forget_former(fd, began_nanos);
  }
  return 0;
}

int fsync(int fd) {
  REAL(fsync);
  return sync_with(real, fd);
}

int fdatasync(int fd) {
  REAL(fdatasync);
  return sync_with(real, fd);
}
