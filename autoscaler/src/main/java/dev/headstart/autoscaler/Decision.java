package dev.headstart.autoscaler;

import dev.headstart.autoscaler.admission.CapacityOutlook;
import dev.headstart.autoscaler.feedback.LearnedValues;
import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.function.FunctionDecision;
import dev.headstart.autoscaler.pool.PoolAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one control interval.
 *
 * @param actions changes to the fleet; usually empty
 * @param reason what determines the hot capacity
 * @param measuredRate the offered messages per second, in which no pause of producers is filled
 * @param minHotWorkers the larger of {@code min_workers} and the pin
 * @param workersWithoutAlerts the running workers that the plan would need if no alert were open
 * @param limits names of the limits that constrained the decision
 * @param outlook advice for every broker's admission gate
 * @param idle whether the reserve is reduced because there is no traffic, event or fixture
 * @param stateChanged whether the caller should replicate {@link Autoscaler#getState}
 * @param functions null without a function tier
 */
public record Decision(
    List<PoolAction> actions,
    Phase phase,
    String reason,
    DecisionInputs inputs,
    double measuredRate,
    int minHotWorkers,
    int workersWithoutAlerts,
    List<String> limits,
    List<MatchForecast> matches,
    CapacityOutlook outlook,
    LearnedValues learned,
    boolean idle,
    boolean stateChanged,
    @Nullable FunctionDecision functions) {}
