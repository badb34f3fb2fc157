package dev.headstart.broker.control;

import static dev.headstart.broker.control.ControlClient.createRequestId;
import static java.util.Objects.requireNonNull;

import dev.headstart.autoscaler.RuntimeSettings;
import dev.headstart.broker.control.state.ControlCodec;
import dev.headstart.broker.control.state.ControlEntry;
import dev.headstart.broker.control.state.ControlState;
import dev.headstart.replication.snapshot.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The part of a backup's control state that a restore applies. The fleet, the alerts and the
 * learned values describe the old machines, and are left out.
 *
 * @param retentionMs the retention that was set at run time, or 0
 * @param highestTerm no {@link SettingVersion} in the backup has a higher term
 */
public record SavedSettings(RuntimeSettings settings, long retentionMs, long highestTerm) {
  public SavedSettings {
    requireNonNull(settings, "settings");
  }

  public static SavedSettings fromSnapshot(SnapshotManifest control) {
    ControlState state = ControlCodec.decodeValue(control.checkpoint(), ControlState.class);
    return new SavedSettings(
        state.settings(),
        state.retentionOverrideMs(),
        state.computeTermBase() + control.position().term());
  }

  /**
   * Applies the settings that the backup has. Repeatable.
   *
   * @param resetsOthers whether to reset the others, because they may be another backup's
   */
  CompletableFuture<?> applySettings(ControlClient client, boolean resetsOthers) {
    return client
        .appendRequest(new ControlEntry.RaiseTermBase(createRequestId(), highestTerm))
        .thenCompose(raised -> client.readView(0))
        .thenCompose(
            view ->
                CompletableFuture.allOf(
                    createRequests(view.retention().retentionMs(), resetsOthers).stream()
                        .map(client::appendRequest)
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private List<ControlEntry.Request> createRequests(long currentRetentionMs, boolean resetsOthers) {
    List<ControlEntry.Request> requests = new ArrayList<>();
    // Always set, because its version must exceed that of the restored shards' copies.
    requests.add(
        new ControlEntry.SetRetention(
            createRequestId(), resetsOthers || retentionMs > 0 ? retentionMs : currentRetentionMs));
    if (resetsOthers || settings.ceiling() != null) {
      requests.add(new ControlEntry.SetCeiling(createRequestId(), settings.ceiling()));
    }
    if (resetsOthers || !settings.fixtures().isEmpty()) {
      requests.add(new ControlEntry.SetSchedule(createRequestId(), settings.fixtures()));
    }
    if (resetsOthers || settings.pin() != null) {
      requests.add(new ControlEntry.SetPin(createRequestId(), settings.pin()));
    }
    if (resetsOthers || settings.calibration() != null) {
      requests.add(new ControlEntry.SetCalibration(createRequestId(), settings.calibration()));
    }
    if (resetsOthers || settings.tenants() != null) {
      requests.add(new ControlEntry.SetTenants(createRequestId(), settings.tenants()));
    }
    return requests;
  }
}
