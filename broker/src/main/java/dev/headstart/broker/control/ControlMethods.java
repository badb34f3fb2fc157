package dev.headstart.broker.control;

import static dev.headstart.core.net.TrafficClass.CONTROL;

import dev.headstart.autoscaler.admission.AdmissionNotice;
import dev.headstart.broker.control.controller.ControllerUpdate;
import dev.headstart.broker.control.controller.LoadReport;
import dev.headstart.broker.control.controller.MatchQuery;
import dev.headstart.broker.control.state.ControlEntry.VersionedRequest;
import dev.headstart.broker.dispatch.FunctionReport;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.control.MatchStatusPage;
import dev.headstart.core.control.TopicList;

/** The control plane's calls between brokers. */
final class ControlMethods {
  static final RpcMethod<LoadReport, Boolean> REPORT_LOAD =
      RpcMethod.ofJson(410, "report load", CONTROL, LoadReport.class, Boolean.class);

  static final RpcMethod<ControllerUpdate, Boolean> PUBLISH_UPDATE =
      RpcMethod.ofJson(411, "publish update", CONTROL, ControllerUpdate.class, Boolean.class);

  static final RpcMethod<VersionedRequest, Boolean> APPEND_REQUEST =
      RpcMethod.ofJson(412, "append request", CONTROL, VersionedRequest.class, Boolean.class);

  /** The request is the number of decisions to return. */
  static final RpcMethod<Integer, ControlView> READ_VIEW =
      RpcMethod.ofJson(413, "read view", CONTROL, Integer.class, ControlView.class);

  static final RpcMethod<AdmissionNotice, Boolean> ANNOUNCE_ADMISSION =
      RpcMethod.ofJson(419, "announce admission", CONTROL, AdmissionNotice.class, Boolean.class);

  static final RpcMethod<ReportRelay.Request, Boolean> REQUEST_RELAY =
      RpcMethod.ofJson(414, "request relay", CONTROL, ReportRelay.Request.class, Boolean.class);

  static final RpcMethod<ReportRelay.ForwardedReport, Boolean> FORWARD_REPORT =
      RpcMethod.ofJson(
          415, "forward report", CONTROL, ReportRelay.ForwardedReport.class, Boolean.class);

  static final RpcMethod<FunctionReport, Boolean> REPORT_FUNCTIONS =
      RpcMethod.ofJson(430, "report functions", CONTROL, FunctionReport.class, Boolean.class);

  static final RpcMethod<MatchQuery, MatchStatusPage> LIST_MATCHES =
      RpcMethod.ofJson(416, "list matches", CONTROL, MatchQuery.class, MatchStatusPage.class);

  /** The request is a match. */
  static final RpcMethod<String, TopicList> LIST_TOPICS =
      RpcMethod.ofJson(417, "list topics", CONTROL, String.class, TopicList.class);

  private ControlMethods() {}
}
