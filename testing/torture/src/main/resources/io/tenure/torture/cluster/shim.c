/*
 * Loaded into a node with LD_PRELOAD, to give it a wrong wall clock and a bad disk without root
 * and without touching anyone else's. Shim.java steers it through a file that is mapped here.
 *
 * It also notes on each file how much of it has been synced, so that Disk.java can take the rest
 * away as a power cut would.
 */
#define _GNU_SOURCE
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

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
  REAL(pwrite);
  return fails(fd) ? -1 : real(fd, bytes, count, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  REAL(pwrite64);
  return fails(fd) ? -1 : real(fd, bytes, count, offset);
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

static int sync_with(int (*real)(int), int fd) {
  struct stat before;
  if (!is_data(fd) || fstat(fd, &before) != 0) return real(fd);
  for (int64_t millis = 0; millis < controls->sync_delay_millis; millis += 10) usleep(10000);
  if (fails(fd) || real(fd) != 0) return -1;
  if (S_ISREG(before.st_mode)) note_synced(fd, before.st_size);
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
