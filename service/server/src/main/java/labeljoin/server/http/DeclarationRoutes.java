package labeljoin.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.join.DailyCount;
import labeljoin.core.request.RequestRules;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.JsonInput;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** Shows and sets the sources' calendars and coverage. A call may be sent again after a 503. */
final class DeclarationRoutes {
  /** The labels from before a fault must still be in the gate's counts. */
  private static final int MAX_FAULT_AGE_DAYS = 56;

  private final ScorerApi api;
  private final ModelAdmin admin;

  DeclarationRoutes(ScorerApi api, ModelAdmin admin) {
    this.api = api;
    this.admin = admin;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.GET,
            "/v1/admin/declarations",
            Authorizer.ADMIN,
            _ -> awaitDeclarations(admin.readDeclarations())),
        new Route(
            HttpMethod.POST,
            "/v1/admin/sources/{name}/calendar",
            Authorizer.ADMIN,
            this::declareCalendar),
        new Route(
            HttpMethod.POST,
            "/v1/admin/sources/{name}/coverage",
            Authorizer.ADMIN,
            this::declareCoverage));
  }

  /** Returns the statement in the query of a resume, or null if it has none. */
  @Nullable Resolution readResolution(Request request) {
    String cause = request.getString("cause");
    String source = request.getString("source");
    String since = request.getString("since");
    if (cause == null && source == null && since == null) {
      return null;
    } else if (!"real".equals(cause) && !"fault".equals(cause)) {
      throw ServiceException.invalid("cause must be real or fault");
    } else if (since != null && !"fault".equals(cause)) {
      throw ServiceException.invalid("since needs cause=fault");
    }
    Integer sinceDay = since == null ? null : parseDay("since", since);
    int today = DailyCount.toDay(api.services.context().getClusterClock().getEventTime());
    if (sinceDay != null && (sinceDay > today || sinceDay < today - MAX_FAULT_AGE_DAYS)) {
      throw ServiceException.invalid(
          "since must be from "
              + LocalDate.ofEpochDay((long) today - MAX_FAULT_AGE_DAYS)
              + " to "
              + LocalDate.ofEpochDay(today)
              + ", the cluster's date");
    }
    return new Resolution(
        "real".equals(cause) ? Resolution.Cause.REAL : Resolution.Cause.FAULT,
        source == null ? null : checkSource(source),
        sinceDay);
  }

  private Reply declareCalendar(Request request) {
    String source = checkSource(request.getPathString("name"));
    Map<String, List<String>> body = readLists(request, List.of("weekdays", "holidays"));
    List<DayOfWeek> weekdays =
        body.containsKey("weekdays")
            ? body.get("weekdays").stream().map(DeclarationRoutes::parseWeekday).toList()
            : List.of(DayOfWeek.values());
    if (weekdays.isEmpty()) {
      throw ServiceException.invalid("weekdays must not be empty");
    }
    List<Integer> holidays =
        body.getOrDefault("holidays", List.of()).stream()
            .map(text -> parseDay("each of holidays", text))
            .toList();
    return awaitDeclarations(
        admin
            .withGuard(request.createGuard())
            .declareCalendar(
                source, body.isEmpty() ? null : new ReportCalendar(weekdays, holidays)));
  }

  private Reply declareCoverage(Request request) {
    String source = checkSource(request.getPathString("name"));
    Map<String, List<String>> body = readLists(request, List.of("only", "except"));
    if (body.size() > 1) {
      throw ServiceException.invalid("only and except exclude each other");
    }
    List<String> merchantIds = body.values().stream().flatMap(List::stream).toList();
    merchantIds.forEach(id -> RequestRules.checkId("each merchant id in only or except", id));
    return awaitDeclarations(
        admin
            .withGuard(request.createGuard())
            .declareCoverage(
                source,
                body.isEmpty() ? null : new Coverage(body.containsKey("only"), merchantIds)));
  }

  private String checkSource(String name) {
    api.findSourceIndex(name);
    return name;
  }

  /** An unknown field is refused, since an empty body removes the declaration. */
  private static Map<String, List<String>> readLists(Request request, List<String> names) {
    return JsonInput.readBody(
        request.body,
        input -> {
          Map<String, List<String>> lists = new HashMap<>();
          for (String name = input.nextMember(); name != null; name = input.nextMember()) {
            List<String> values = new ArrayList<>();
            if (!names.contains(name) || lists.put(name, values) != null) {
              throw ServiceException.invalid(
                  "field "
                      + ServiceException.quoteName(name)
                      + " is unknown or repeated; the fields are "
                      + String.join(" and ", names));
            }
            input.checkArray(name);
            while (input.nextElement()) {
              values.add(input.readString("each element of " + name));
            }
          }
          return lists;
        });
  }

  private static DayOfWeek parseWeekday(String text) {
    return Arrays.stream(DayOfWeek.values())
        .filter(
            day ->
                text.equalsIgnoreCase(ReportCalendar.abbreviateWeekday(day))
                    || text.equalsIgnoreCase(day.name()))
        .findFirst()
        .orElseThrow(
            () ->
                ServiceException.invalid(
                    "each of weekdays must be mon, tue, wed, thu, fri, sat or sun, not "
                        + ServiceException.quoteName(text)));
  }

  private static int parseDay(String field, String text) {
    try {
      return Math.toIntExact(LocalDate.parse(text).toEpochDay());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw ServiceException.invalid(
          field + " must be a date such as 2026-12-25, not " + ServiceException.quoteName(text));
    }
  }

  private static Reply awaitDeclarations(CompletableFuture<Declarations> future) {
    Declarations declarations = Blocking.await(future);
    return Reply.createJson(json -> writeDeclarations(json, declarations));
  }

  private static void writeDeclarations(JsonGenerator json, Declarations declarations)
      throws IOException {
    json.writeObjectFieldStart("calendars");
    for (Map.Entry<String, ReportCalendar> entry : declarations.calendars().entrySet()) {
      json.writeObjectFieldStart(entry.getKey());
      JsonOutput.writeStrings(
          json,
          "weekdays",
          entry.getValue().weekdays().stream().map(ReportCalendar::abbreviateWeekday).toList());
      JsonOutput.writeStrings(
          json,
          "holidays",
          entry.getValue().holidays().stream()
              .map(day -> LocalDate.ofEpochDay(day).toString())
              .toList());
      json.writeEndObject();
    }
    json.writeEndObject();
    json.writeObjectFieldStart("coverages");
    for (Map.Entry<String, Coverage> entry : declarations.coverages().entrySet()) {
      json.writeObjectFieldStart(entry.getKey());
      JsonOutput.writeStrings(
          json, entry.getValue().only() ? "only" : "except", entry.getValue().merchantIds());
      json.writeEndObject();
    }
    json.writeEndObject();
  }
}
