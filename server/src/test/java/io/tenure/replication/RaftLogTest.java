package io.tenure.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import io.tenure.kv.Rocks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log starts with entries 1 to 5, of which 1 and 4 name voters. */
class RaftLogTest {
  @TempDir Path folder;
  private final List<Throwable> failures = new ArrayList<>();
  private Rocks rocks;
  private RaftLog log;
  private ConfigurationManager configurations;

  @BeforeEach
  void fill() {
    rocks = new Rocks(folder, 8 << 20);
    open();
    log.appendEntries(List.of(voters(1), data(2), data(3), voters(4), data(5)));
  }

  @AfterEach
  void close() {
    log.close();
    rocks.close();
  }

  @Test
  void suffixIsTruncated_itsVotersGoWithIt() {
    log.truncateSuffix(3);
    reopen();

    assertThat(log.getLastLogIndex()).isEqualTo(3);
    assertThat(log.getEntry(4)).isNull();
    assertThat(configurations.getLastConfiguration().getId().getIndex()).isEqualTo(1);
  }

  @Test
  void prefixIsTruncated_theRestStays() {
    log.truncatePrefix(3);
    reopen();

    assertThat(log.getFirstLogIndex()).isEqualTo(3);
    assertThat(log.getEntry(2)).isNull();
    assertThat(log.getEntry(3).getId().getIndex()).isEqualTo(3);
    assertThat(configurations.getLastConfiguration().getId().getIndex()).isEqualTo(4);
    assertThat(failures).isEmpty();
  }

  @Test
  void resetAndRestartedBeforeAnyAppend_itIsEmptyAtThatIndex() {
    log.reset(4);
    reopen();

    assertThat(log.getFirstLogIndex()).isEqualTo(4);
    assertThat(log.getLastLogIndex()).isEqualTo(3);
    assertThat(configurations.getLastConfiguration().isEmpty()).isTrue();
  }

  @Test
  void entryDoesNotMatchItsChecksum_readingItBlowsTheFuse() {
    LogEntry wrong = data(6);
    wrong.setChecksum(wrong.checksum() + 1);
    log.appendEntry(wrong);

    assertThat(log.getEntry(6)).isNull();
    assertThat(failures)
        .singleElement()
        .extracting(Throwable::getMessage)
        .asString()
        .contains("checksum");
  }

  private void reopen() {
    log.close();
    open();
  }

  private void open() {
    log = new RaftLog(rocks, folder.resolve("log"), new Fuse(failures::add));
    configurations = new ConfigurationManager();
    LogStorageOptions options = new LogStorageOptions();
    options.setConfigurationManager(configurations);
    log.init(options);
  }

  private static LogEntry data(long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    return entry;
  }

  private static LogEntry voters(long index) {
    LogEntry entry = data(index);
    entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setPeers(List.of(new PeerId("a", 1)));
    return entry;
  }
}
